#!/usr/bin/env python3
"""THROWAWAY. large.py BIN RATE SECS [ENV=V | p | --nodeflag ...]: one run on a copy of $D/base, with $D/flags."""
import collections, json, os, re, shutil, subprocess as sp, sys, time, urllib.request
D = os.environ.get("D", "/tmp/large")
def say(s: str) -> None: print(s, flush=True); open(D + "/report", "a").write(s + "\n")
def sh(c: str) -> str: return sp.run(c, shell=True, capture_output=True, text=True).stdout
if sys.argv[1] == "next":
    text = open(D + "/report").read(); n = len(text) if len(text) < 1980 else text.rfind("\n", 0, 1980) + 1
    print(" " * 2000 + "\n" + text[:n]); open(D + "/report", "w").write(text[n:]); sys.exit()
CATS = [("gc", "gcBgMarkWorker|gcAssist|bgsweep|bgscav"), ("compact", r"DB\).compact|compactAndWrite|runCompaction"), ("flush", r"flushIf"), ("tblwr", r"writeQueue|RawRowWriter"), ("merge", "mergeAll"), ("sweep", "sweepAsked"), ("watch", r"Engine\)\.watch"), ("pebbg", r"loadTableStats|cleanupManager|collectTableStats"), ("touch", r"sys/memory\."),
 ("sync", r"raftlog.\(\*(Store\).(Run|keepAhead)|sideSyncer)"), ("pfGet", r"prefetch\)\.Get"), ("pfScan", r"prefetch\)\.Scan"), ("lnGet", r"space\)\.Get"), ("lnScan", r"space\)\.Scan"), ("commit", r"space\)\.Commit"), ("wake", r"stopper\.\(\*Pool"),
 ("net", r"tcp_sendmsg|tcp_recvmsg|__sys_sendto|ksys_write|do_writev"), ("nap", r"sched\.Nap|Poller\)\.Await|poller\.ready"), ("loop", r"sched\.\(\*Loop|sched\.\(\*Lane"), ("sysmon", "sysmon"), ("gosched", r"runtime\.(schedule|findRunnable|mcall|exitsyscall|mstart)")]
def profile(path: str, ops: float, pids: set) -> None:
    cats, kern, folded = (collections.Counter() for _ in range(3)); w = 1e6 / 299 / ops
    for s in sh(f"perf script -i {path} -F comm,pid,ip,sym 2>/dev/null").split("\n\n"):
        ls = s.strip().splitlines(); fr = [l.split(None, 1) for l in ls[1:] if len(l.split()) > 1]
        if not fr or ls[0].split()[-1] not in pids: continue
        names = [f[1] for f in fr]; text = " ".join(names); c = next((n for n, p in CATS if re.search(p, text)), "rest")
        cats[c] += w; kern[c] += w * (len(fr[0][0]) == 16); folded[c + ";" + ";".join(reversed(names))] += w
    open(D + "/folded", "w").writelines(f"{k} {v}\n" for k, v in folded.items())
    say("  " + " ".join(f"{c} {v:.1f}" + (f"({kern[c]:.0f})" if kern[c] / v > .15 else "") for c, v in cats.most_common() if v >= .5))
def counts(nodes: list) -> collections.Counter:
    m = collections.Counter(t=time.time()); m["steal"] = int(open("/proc/stat").readline().split()[8])
    for n in nodes:
        for l in open(f"/proc/{n['pid']}/io"): m[l.split(":")[0]] += int(l.split()[1])
        for t in os.listdir(f"/proc/{n['pid']}/task"):
            try: m["sw"] += int(open(f"/proc/{n['pid']}/task/{t}/schedstat").read().split()[2])
            except OSError: pass
        for l in urllib.request.urlopen(f"http://{n['http']}/metrics").read().decode().splitlines():
            if l[:1] != "#" and l:
                k = l.rsplit(" ", 1)[0].replace("ledgerline_", ""); m[k] += float(l.split()[-1])
                if "{" in k: m[k.split("{")[0]] += float(l.split()[-1])
                if k.startswith("waits_total") and "disk" in k: m["pf"] += float(l.split()[-1])
    return m
binary, rates, secs, rest = sys.argv[1], sys.argv[2], int(sys.argv[3]), sys.argv[4:]
env = dict(os.environ, **dict(a.split("=", 1) for a in rest if "=" in a and a[0] not in "-+")); flags = [a for a in rest if a[0] == "-"]; more = " ".join(a[1:] for a in rest if a[0] == "+")
run = D + "/run"; shutil.rmtree(run, ignore_errors=True)
shutil.copytree(os.environ.get("BASE", D + "/base"), run, ignore=shutil.ignore_patterns("BALLAST", "cluster.json"), copy_function=lambda a, b: os.link(a, b) if a.endswith(".sst") else shutil.copy2(a, b))
for n in os.listdir(run):
    if re.fullmatch(r"n\d", n): sh(f"{binary} adopt {run}/{n}")
sh(f"rm -f {D}/o.json; sync -f {D}"); WARM = int(os.environ.get("WARM", 8))
b = sp.Popen(f"exec {os.environ.get('GEN', binary)} bench steady {open(D + '/flags').read().strip()} --binary {binary} --dir {run} --loaded --unchanged --rate {rates} --duration {secs}s --warmup {WARM}s --seconds --json {D}/o.json {more} -- {' '.join(flags)} > {D}/out 2>&1", shell=True, env=env)
try:
    while not os.path.exists(run + "/cluster.json") and b.poll() is None: time.sleep(.2)
    before = 0
    while b.poll() is None:
        time.sleep(.5)
        try: nodes = json.load(open(run + "/cluster.json"))["nodes"]; now = counts(nodes)["request_duration_seconds_count"]
        except OSError: continue
        if before and now - before > int(rates) / 8: break
        before = now
    pids = {str(n["pid"]) for n in nodes}; time.sleep(WARM - 1); a = counts(nodes); P = min(8, secs - 3)
    if "p" in rest:
        time.sleep(secs - P - 2); sh(f"perf record -F 299 -g -o {D}/perf -p {','.join(pids)} -- sleep {P}")
    else: time.sleep(secs - 2)
    z = counts(nodes); json.dump({k: z[k] - a[k] for k in z}, open(D + "/counts", "w"), indent=0)
    if "h" in rest: open(D + "/heap", "wb").write(urllib.request.urlopen(f"http://{nodes[0]['http']}/debug/pprof/heap").read())
    b.wait(); o = json.load(open(D + "/o.json"))
except Exception as e: b.wait(); say(f"failed {e!r} " + open(D + "/out").read()[-400:]); sys.exit(1)
O = o["ops"]; L = ("login", "list"); dt = z["t"] - a["t"]; ops = o["rate"] * dt; d = lambda k: (z[k] - a[k]) / ops; err = sum(v["errors"] for v in O.values()); N = len(nodes)
say(f"{os.path.basename(binary)} {int(rates) // 1000}k {secs}s {' '.join(x for x in rest if x not in 'ph')}: {o['server_cpu_us_per_op']:.0f}us L{O['login']['p50_ms']:.1f}/{max(O[k]['p99_ms'] for k in L):.1f} W{O['close']['p50_ms']:.1f}/{max(O[k]['p99_ms'] for k in O if k not in L):.0f} late{o['other_waits']['late']['p99_ms']:.1f}"
    + (f" ERR{err}" if err else "") + (" WRONG" if o["wrong_answers"] else "") + f" steal{d('steal') * ops / dt:.0f} | rd{d('read_bytes') / 1e3:.1f} wr{d('write_bytes') / 1e3:.1f} tbl{d('engine_written_bytes_total') / 1e3:.1f} blk{d('engine_cache_hits_total'):.1f}+{d('engine_cache_misses_total'):.2f} pf{d('pf'):.2f} sw{d('sw'):.1f} amp{z['engine_read_amplification'] / N:.0f}"
    + f" al{d('go_memstats_alloc_bytes_total') / 1e3:.1f} gc{d('go_gc_duration_seconds_count') * ops / dt / N:.1f} rss{z['process_resident_memory_bytes'] / N / 2**20:.0f}")
W = lambda c: 1e3 * sum(z[k] - a[k] for k in z if k.startswith('wait_seconds_total{cause="' + c)) / max(sum(z[k] - a[k] for k in z if k.startswith('waits_total{cause="' + c)), 1)
secs_ = [l.split() for l in open(D + "/out") if re.match(r" +\+\d", l)]; num = lambda x: float(x) if re.fullmatch(r"[\d.]+", x) else 9999; col = lambda i: sorted(num(l[i]) for l in secs_); q = lambda i: "/".join(f"{col(i)[int(f * (len(secs_) - 1))]:.0f}" for f in (.5, .9, 1))
say(f"  secs L{q(4)} W{q(7)} disk{W('disk_reads'):.1f} sync{W('log_sync'):.1f} lane{W('lane_queue'):.1f} mem{z['engine_memory_bytes'] / N / 2**20:.0f} fd{z['process_open_fds'] / N:.0f}/{z['process_max_fds'] / N:.0f} " + " ".join(f"{k.split(chr(34))[1]}{z[k] - a[k]:.0f}" for k in z if k.startswith("refusals_total{") and z[k] - a[k] > 50))
if "p" in rest: profile(D + "/perf", o["rate"] * P, pids)
sys.exit(3 if o.get("limits_broken") else 0)
