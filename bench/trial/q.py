#!/usr/bin/env python3
"""q.py PLAN: runs the next line of a plan, on a copy of one loaded cluster. A line is NAME RATE SECONDS [ENV=..] [flags]."""
import collections, glob, json, os, re, shutil, subprocess as sp, sys, time, urllib.request
W = os.environ.get("W", "/tmp/q"); BIN = os.environ.get("BIN", "/tmp/ll")
F = os.environ.get("F", "--nodes 3 --seed 47 --accounts 3000000 --orders 37000000 --merchants 300000 --account-shards 10 --order-shards 90 --email-shards 18 --merchant-shards 36 --audit=false").split()
os.makedirs(W, exist_ok=True)
def sh(c): return sp.run(c, shell=True, stdout=sp.PIPE, stderr=sp.STDOUT, text=True).stdout
def scrape():
    m = collections.Counter()
    try:
        for n in json.load(open(W + "/run/cluster.json"))["nodes"]:
            for l in urllib.request.urlopen("http://%s/metrics" % n["http"], timeout=2).read().decode().splitlines():
                if l[0] != "#" and "_bucket" not in l:
                    k, v = l.rsplit(" ", 1); m[k] += float(v)
            for l in open("/proc/%d/io" % n["pid"]): m["io_" + l.split(":")[0]] += int(l.split()[1])
            s = open("/proc/%d/stat" % n["pid"]).read().split(); m["usr"] += int(s[13]); m["sys"] += int(s[14]); m["flt"] += int(s[9]); m["majflt"] += int(s[11])
    except Exception: pass
    d = [l.split() for l in open("/proc/diskstats") if l.split()[2] == "vda"]
    if d:
        for k, i in dict(r=3, rs=5, rt=6, w=7, ws=9, wt=10, dc=14, dt=17, f=18, ft=19).items(): m["d_" + k] = int(d[0][i])
    m["steal"] = int(open("/proc/stat").readline().split()[8]); m["t"] = time.time()
    return m
def run(line):
    name, rate, secs, *rest = line.split()
    env = dict(os.environ, LL_LOG=W + "/c.log"); flags = []
    for a in rest:
        if re.match("[A-Z_0-9]+=", a): env[a.split("=")[0]] = a.split("=")[1]
        else: flags.append(a)
    binary = env.get("B", BIN)
    sh(f"cd {W}; rm -rf run prof c.log r.json; cp -al base run; for f in $(cd base; find . -type f ! -name '*.sst' ! -name BALLAST); do rm run/$f; cp -p base/$f run/$f; done; for n in run/n?; do {BIN} adopt $n; done; sync")
    warm = int(env.get("WARM", 8))
    p = sp.Popen([binary, "bench", "steady", *F, "--dir", W + "/run", "--loaded", "--unchanged", "--rate", rate, "--duration", secs + "s", "--warmup", f"{warm}s",
                  "--memory-cap", os.environ.get("CAP", "2288MiB"), "--profiles", W + "/prof", "--json", W + "/r.json", *flags], env=env, stdout=sp.PIPE, stderr=sp.STDOUT, text=True)
    samples = []
    while p.poll() is None:
        try: p.wait(3)
        except sp.TimeoutExpired:
            samples.append(scrape())
            if len(samples) == (warm + int(secs)) // 3 + 1: sh(f"curl -s $(jq -r '.nodes[0].http' {W}/run/cluster.json)/debug/pprof/heap > {W}/heap")
    out = p.communicate()[0]
    print("==", line)
    if not os.path.exists(W + "/r.json"): print(out[-1200:]); return
    r = json.load(open(W + "/r.json")); start = r["start"]; a, *_, b = [m for m in samples if start - 1 <= m["t"] <= start + int(secs)]; T = b["t"] - a["t"]; ops = r["rate"] * T
    print(out.strip().splitlines()[-1][8:], "floor", r["floor"]["p99_ms"], "diskGB", r["server_disk_bytes"] >> 30)
    d = lambda pat: sum(b[k] - a[k] for k in b if re.search(pat, k))
    print("p50", *["%s %.1f" % (k, r["ops"][k]["p50_ms"]) for k in ("login", "create", "close")], "p99", *["%s %.0f" % (k[:3], r["ops"][k]["p99_ms"]) for k in ("create", "close", "update", "signup", "change_email")], r.get("errors_by_code", ""))
    k = max(1, len(r["series"]) // 30)
    for op in ("login", "close"): print(op, *["%.0f" % max(min(s["waits"].get(op, {}).get("p99_ms", 0), 999) for s in r["series"][i:i + k]) for i in range(0, len(r["series"]), k)])
    print("sys%% %.0f steal %.2f gc/s %.2f garb %.1fK flt/s %d maj %d rss %dM tablesW %.2fK ioR %.1fK ioW %.1fK" % (100 * d("^sys$") / max(d("^(sys|usr)$"), 1), d("^steal") / 100 / T, d("^go_gc_duration_seconds_count") / T, d("^go_memstats_alloc_bytes_total") / ops / 1e3, d("^flt") / T, d("^majflt") / T, r["server_rss_bytes"] >> 20,
          d("engine_written") / ops / 1e3, d("^io_read_bytes") / ops / 1e3, d("^io_write_bytes") / ops / 1e3), "amp", sum(v for k, v in b.items() if "read_amp" in k))
    print("disk r/s %d %dMB %.2fms w/s %d %dMB %.2fms disc/s %d %.1fms fl/s %d %.2fms" % (d("^d_r$") / T, d("^d_rs") / 2e3 / T, d("^d_rt") / max(d("^d_r$"), 1), d("^d_w$") / T, d("^d_ws") / 2e3 / T, d("^d_wt") / max(d("^d_w$"), 1), d("^d_dc") / T, d("^d_dt") / max(d("^d_dc"), 1), d("^d_f$") / T, d("^d_ft") / max(d("^d_f$"), 1)))
    short = lambda k: "/".join(x[:10] for x in re.findall('"([^"]*)"', k))
    top = lambda pat, n, f: " ".join(f(k) for k in sorted((k for k in b if re.search(pat, k) and b[k] > a[k]), key=lambda k: a[k] - b[k])[:n])
    print("waits/s,ms", top("^ledgerline_wait_seconds", 5, lambda k: "%s %d,%.1f" % (short(k), (n := max(b[j := k.replace("wait_seconds", "waits")] - a[j], 1)) / T, 1e3 * (b[k] - a[k]) / n)))
    print("events", top("^ledgerline_(refusals|leader_changes)", 4, lambda k: "%s %d" % (short(k), b[k] - a[k])))
    st = collections.Counter()
    for l in sh(f"grep -h 'slow call' {W}/run/logs/*").splitlines():
        for s, v, u in re.findall(r"stage\.(\w+)=([\d.]+)(ms|s)\b", l): st[s] += float(v) * (1e3 if u == "s" else 1)
    print("slow", *["%s %d" % x for x in st.most_common()])
    cum = {}; t = sh(f"go tool pprof -top -cum -unit=ms -nodefraction=0.002 {binary} {W}/prof/*node*.pprof")
    for l in t.splitlines():
        if m := re.match(r"\s*\S+\s+\S+%\s+\S+%\s+\S+\s+(\S+)%\s+(\S+)", l): cum[m[2]] = float(m[1])
    parts = dict(loops=r"Loop\)\.drive$", tries=r"prefetch\)\.Try$", preadv="TryReadAt$", open=r"reading\)\.fileOf$", offread=r"prefetchRead\)\.Wait$", compact=r"DB\)\.compact$", flush=r"Engine\)\.flushIf$", naps=r"pebblekv\.sleep$", snapE=r"snappy\.Encode$", snapD=r"snappy\.Decode$", wr=r"pacedFile\)\.Write$", syncto=r"pacedFile\)\.SyncTo$",
                 merges="mergeAll$", sweep="sweepAsked$", refresh=r"Tables\)\.Refresh$", rm=r"pacedFS\.Remove$", gc="gcBgMarkWorker$", assist="gcAssistAlloc$", malloc=r"runtime\.mallocgc$", bgsweep="bgsweep$", scav="bgscavenge$", mcall=r"runtime\.mcall$", syncer=r"Store\)\.Run$", net=r"poller\.quietCall$", poll=r"Poller\)\.Poll$", watch=r"Engine\)\.watch$")
    print("us", *["%s %.0f" % (k, v) for k, pat in parts.items() if (v := sum(c for f, c in cum.items() if re.search(pat, f)) * r["server_cpu_us_per_op"] / 100) >= .5])
    for index in ("inuse_space", "alloc_space"):
        rows = re.findall(r"^\s*([\d.]+)MB.*?%.*?%.*?%\s+(\S+)", sh(f"go tool pprof -top -unit=MB -hide='^(bytes|slices)\\.' -sample_index={index} -nodecount=7 {binary} {W}/heap"), re.M)
        print(index[:5], *["%s %.0f" % (re.sub(r"[(*)]", "", f.split("/")[-1])[-22:], float(v)) for v, f in rows])
    c = collections.Counter(); e = collections.Counter()
    for l in open(W + "/c.log") if os.path.exists(W + "/c.log") else []:
        f = l.split()
        if f[0] == "O" and int(f[1]) >= start and f[2] != "move": c[f[2][:4] + f[3] + ">" + f[4]] += int(f[6]); e[f[5]] += int(f[6])
    print("B/op", *["%s %d" % (k, v / ops) for k, v in c.most_common(5) + e.most_common(5)])
def watch(command, dir):
    """Prints a line for each 5 s of a command, and a node's profile."""
    os.system(f"rm -rf {W}/run; ln -s {dir} {W}/run")
    p = sp.Popen(command, shell=True, stdout=open(W + "/out", "w"), stderr=sp.STDOUT); a = first = scrape(); n = 0
    while p.poll() is None:
        try: p.wait(8)
        except sp.TimeoutExpired:
            b = scrape(); T = b["t"] - a["t"]; n += 1
            w = sorted(((b[k] - a[k]) / T, "/".join(x[:6] for x in re.findall('"([^"]*)"', k)[:2])) for k in b if k.startswith("ledgerline_wait_seconds"))[::-1][:2]
            print("%.0f u%.1f s%.1f w%d r%d %.1fms" % (b["t"] - first["t"], (b["usr"] - a["usr"]) / 100 / T, (b["sys"] - a["sys"]) / 100 / T, (b["d_ws"] - a["d_ws"]) / 2e3 / T, (b["d_rs"] - a["d_rs"]) / 2e3 / T, (b["d_wt"] - a["d_wt"]) / max(b["d_w"] - a["d_w"], 1)), *["%s %.0f" % (k, v) for v, k in w])
            a = b
    os.system(f"rm {W}/run"); print(sh(f"grep -v '% of' {W}/out | grep '^rebuild\\|^large re\\|^seed\\|ledgerline:\\|^data_\\|^peak' | tr -s ' ' | cut -c1-190 | uniq"))
if sys.argv[1] == "-": run(" ".join(sys.argv[2:])); sys.exit()
lines = [l for l in open(sys.argv[1]).read().splitlines() if l.strip()]
step = int(open(W + "/step").read()) if os.path.exists(W + "/step") else 0
open(W + "/step", "w").write(str(step + 1))
if step == 0: open(W + "/began", "w").write(str(time.time()))
if step < len(lines) and time.time() - float(open(W + "/began").read()) < int(os.environ.get("BUDGET", 520)):
    if lines[step][0] == "!": print(sh(lines[step][1:].replace("$F", " ".join(F)))[-1900:])
    elif lines[step][0] == "@": watch(lines[step].split(" ", 1)[1].replace("$F", " ".join(F)), lines[step].split(" ", 1)[0][1:])
    else: run(lines[step])
