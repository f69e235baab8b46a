#!/usr/bin/env python3
"""x.py BIN ROWS SHARDS WORK STEP...  (import, backup, restore, build); PROF=1 saves profiles in WORK"""
import json, os, re, shutil, subprocess as sp, sys, threading, time, urllib.request, collections
binary, rows, shards, work = os.path.abspath(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]), sys.argv[4]
os.makedirs(work, exist_ok=True); os.chdir(work)
cpus = sorted(os.sched_getaffinity(0)); n = len(cpus)*2//3
ncpu, ccpu = (cpus[:n], cpus[n:]) if len(cpus) > 8 else (cpus, cpus)
pin = lambda c: ["taskset", "-c", ",".join(map(str, c))]
CL = os.environ.get("CL", "cluster")
def gen():
    parts = min(len(cpus), 16); ps = []
    for p in range(parts):
        ps.append(sp.Popen(["awk", "-v", f"a={rows*p//parts+1}", "-v", f"b={rows*(p+1)//parts}", r'''BEGIN { srand(a)
 for (i = 0; i < 1000; i++) { part = ""; for (j = 0; j < 1000; j++) part = part sprintf("%c", 97 + int(26 * rand())); text = text part }
 for (id = a; id <= b; id++) { printf "{\"buyer_id\":%d,\"created_at\":%d,\"id\":%d,", 3e6 * rand(), 1.7e9 + id, id
 printf "\"merchant_id\":%d,\"note\":\"%s\",", 1e4 ^ rand(), substr(text, 1 + int(999800 * rand()), 200)
 printf "\"status\":\"%s\",\"total\":%d}\n", rand() < 0.5 ? "open" : "closed", 1e5 * rand() } }'''], stdout=open(f"p{p:02}", "w")))
    [p.wait() for p in ps]; sp.run("cat p?? > orders.jsonl; rm p??", shell=True)
dev = nodes = None
def start():
    global dev, nodes
    shutil.rmtree(CL, ignore_errors=True)
    dev = sp.Popen(pin(ncpu)+[binary, "dev", "--nodes", "3", "--port", "0", "--dir", CL]+os.environ.get("DEV", "").split(), stdout=sp.DEVNULL, stderr=open("dev.log", "w"))
    while True:
        try: nodes = json.load(open(CL+"/cluster.json"))["nodes"]; break
        except Exception: time.sleep(.1); assert dev.poll() is None
    os.environ["LEDGERLINE_ADDR"] = ",".join(x["grpc"] for x in nodes)
def stop():
    global dev
    if dev:
        for x in nodes: os.kill(x["pid"], 9)
        dev.kill(); dev.wait(); dev = None; time.sleep(.3); shutil.rmtree(CL, ignore_errors=True)
url = lambda x: x["http"] if x["http"].startswith("http") else "http://"+x["http"]
def ticks(pid):
    try: f = open(f"/proc/{pid}/stat").read().split(); return (int(f[13])+int(f[14]))/100
    except OSError: return 0
def wrote(): return sum(int(re.search(r"^write_bytes: (\d+)", open(f"/proc/{x['pid']}/io").read(), re.M)[1]) for x in nodes)
def metrics():
    m = collections.Counter()
    for x in nodes:
        for l in urllib.request.urlopen(url(x)+"/metrics").read().decode().splitlines():
            if l.startswith(("ledgerline_wait_seconds", "ledgerline_refusals", "ledgerline_engine_written", "ledgerline_leader_changes")):
                k, v = l.rsplit(" ", 1); m[re.sub(r'ledgerline_|_total|\w+=|"|_seconds', "", k)] += float(v)
    return m
def cmd(s): return sp.Popen(pin(ccpu)+[binary]+s.split(), stdout=open("cmd.log", "a"), stderr=sp.STDOUT)
def run(*ss):
    for p in [cmd(s) for s in ss]:
        if p.wait(): print(open("cmd.log").read()[-500:]); raise SystemExit(1)
def measure(name, *ss):
    os.sync(); cpu = lambda: sum(ticks(x["pid"]) for x in nodes)
    m0, c0, w0, t0, k0 = metrics(), cpu(), wrote(), time.time(), os.times()
    done, line = threading.Event(), []
    def sample():
        c, w = c0, w0
        while not done.wait(2):
            c1, w1 = cpu(), wrote(); line.append(f"{(c1-c)/2:.0f}/{(w1-w)/2e7:.0f}"); c, w = c1, w1
    def prof():
        for i in range(99):
            if done.is_set(): return
            try: open(f"{name}-{i}.pprof", "wb").write(urllib.request.urlopen(url(nodes[0])+"/debug/pprof/profile?seconds=2").read())
            except Exception: return
    ts = [threading.Thread(target=sample)]
    if os.environ.get("PROF"): sp.run(f"rm -f {name}-*.pprof", shell=True); ts.append(threading.Thread(target=prof))
    [t.start() for t in ts]
    try: run(*ss)
    finally: done.set()
    t, c, w, k = time.time()-t0, cpu()-c0, wrote()-w0, os.times(); m = metrics()-m0; eng = m.pop("engine_written_bytes", 0)
    [t.join() for t in ts]
    print(f"{name}: {t:.1f}s {rows/t/1000:.0f}k/s {c/rows*1e6:.1f}us cli {(k[2]+k[3]-k0[2]-k0[3])/rows*1e6:.1f}us {w/rows:.0f}B (engine {eng/rows:.0f}) cores/10MBps", " ".join(line[:24]), " ".join(f"{a}={b:.0f}" for a, b in m.most_common(3)), flush=True)
try:
    for step in sys.argv[5:]:
        if step == "gen": gen()
        if step == "import":
            stop(); start(); sp.run("rm -f orders.jsonl.*", shell=True); run(f"table create orders --shards {shards} --offline")
            measure("import", "import orders orders.jsonl"); run("table open orders")
            measure("indexes", f"index create orders open_by_merchant --partition merchant_id --sort created_at --where status=open --include buyer_id,total --shards {(shards+3)//4}", f"index create orders by_buyer --partition buyer_id --sort created_at --shards {(shards+7)//8}")
        if step == "backup": shutil.rmtree("backup", ignore_errors=True); run("backup --to backup")
        if step == "restore": stop(); start(); measure("restore", "restore --from backup "+os.environ.get("RESTORE", ""))
        if step == "build": time.sleep(3); measure("build", f"index create orders by_total --partition total --sort created_at --shards {(shards+7)//8}")
finally: stop()
