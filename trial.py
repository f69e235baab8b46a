#!/usr/bin/env python3
"""trial.py load | run NAME BIN RATE SECONDS [ENV=V | node flags]...  | next"""
import collections, glob, json, os, re, shutil, subprocess as sp, sys, time, urllib.request
D = os.environ.get("D", os.path.abspath("../w")); os.makedirs(D, exist_ok=True)
small = os.environ.get("SMALL")
F = ("--nodes 1 --generator-cpus 1 --accounts 600000 --orders 7400000 --merchants 60000 --account-shards 4 --order-shards 30 --email-shards 6 --merchant-shards 12" if small else
 "--nodes 3 --generator-cpus 11 --accounts 3000000 --orders 37000000 --merchants 300000 --account-shards 10 --order-shards 90 --email-shards 18 --merchant-shards 36").split() + ["--audit=false", "--seed", "47"]
if os.environ.get("TINY"): F += "--accounts 30000 --orders 100000 --merchants 1000 --generator-cpus 1".split()
CAP = "800MiB" if small else "2288MiB"
os.environ["XDG_STATE_HOME"] = D + "/state"
def say(s): print(s, flush=True); open(D + "/report", "a").write(s + "\n")
def sh(c): return sp.run(c, shell=True, capture_output=True, text=True).stdout
CATS = [("gc", "gcBgMarkWorker|gcAssist|bgsweep|bgscav"), ("compact", r"DB\).compact|compactAndWrite|runCompaction"), ("flush", "flushIf"), ("tblwr", r"sstable\.\(\*writeQueue|sstable\.\(\*RawRowWriter|cleanupManager"), ("merge", "mergeAll"), ("sweep", "sweepAsked"),
 ("pget", r"prefetch\).Get"), ("pscan", r"prefetch\).Scan"), ("pool", r"stopper\.\(\*Pool\)\.run"), ("wake", r"Pool\)\.Go"), ("lget", r"pebblekv.\(\*view\).get"), ("lscan", r"pebblekv.\(\*cursor"), ("sync", r"raftlog.\(\*Store\)"),
 ("loop", r"sched\.\(\*Loop|sched\.\(\*Lane"), ("gosched", r"runtime\.(schedule|findRunnable|mcall|sysmon|exitsyscall|mstart)")]
def profile(path, ops, pids):
    cats, kern, flat, cum = (collections.Counter() for _ in range(4))
    for s in sh(f"perf script -i {path} -F ip,sym 2>/dev/null").split("\n\n"):
        fr = [l.split(None, 1) for l in s.strip().splitlines() if len(l.split()) > 1]
        if not fr: continue
        names = [f[1] for f in fr]; text = " ".join(names); k = len(fr[0][0]) == 16
        c = next((n for n, p in CATS if re.search(p, text)), "other"); w = 1e6 / 199 / ops
        cats[c] += w; kern[c] += w * k; flat[names[0]] += w
        for n in set(names): cum[n] += w
    short = lambda n: re.sub(r"\[.*\]|[()*]|runtime\.|^.*/", "", re.sub(r"\[.*\]", "", n))[-26:]
    say(" us(kernel) " + " ".join(f"{c} {v:.0f}({kern[c]:.0f})" for c, v in cats.most_common() if v >= .5))
    if n := int(os.environ.get("FLAT", 0)): say(" flat " + ", ".join(f"{short(k)} {v:.1f}" for k, v in flat.most_common(n)))
    if p := os.environ.get("CUM"): say(" cum " + ", ".join(f"{short(k)} {v:.1f}" for k, v in cum.most_common() if re.search(p, k) and v > .8))
def run(name, binary, rate, secs, rest):
    R = D + "/run"; sh(f"rm -rf {R} {D}/state {D}/rd {D}/o.json; mkdir {R}; cd {D}/big; tar c --exclude '*.sst' --exclude BALLAST --exclude logs . | tar x -C {R}; for n in n?; do ln $n/data/*.sst {R}/$n/data/; {binary} adopt {R}/$n; done; sync")
    env = dict(os.environ, **dict(("LL_" + a if not a.startswith(("GO", "MALLOC")) else a).split("=", 1) for a in rest if a[0] != "-"))
    warm = int(os.environ.get("WARM", 12))
    b = sp.Popen([binary, "bench", "steady", *F, "--dir", R, "--loaded", "--unchanged", *([] if name == "nocap" else ["--memory-cap", CAP]), "--rate", rate, "--duration", f"{secs}s", "--warmup", f"{warm}s", "--json", D + "/o.json", "--", *[a for a in rest if a[0] == "-"]], env=env, stdout=open(D + "/out", "w"), stderr=sp.STDOUT)
    def nodes():
        out = []
        for p in sh(f"pgrep -P {b.pid}").split():
            a = open(f"/proc/{p}/cmdline").read().split("\0")
            if "node" in a: out.append((p, next(x.split("=")[-1] if "=" in x else a[i + 1] for i, x in enumerate(a) if x.startswith("--http"))))
        return out
    def scrape():
        m = collections.Counter()
        for p, url in nodes():
            for l in urllib.request.urlopen(f"http://{url}/metrics", timeout=20).read().decode().splitlines():
                if l[0] != "#": k, v = l.rsplit(" ", 1); m[k.replace("ledgerline_", "")] += float(v)
            for l in open(f"/proc/{p}/io"): m[l.split(":")[0]] += int(l.split()[1])
            for t in glob.glob(f"/proc/{p}/task/*"):
                try: s = open(t + "/schedstat").read().split(); m["runq"] += int(s[1]); m["sw"] += int(s[2])
                except OSError: pass
        d = [l.split() for l in open("/proc/diskstats")]; m["dr"] = max(int(x[3]) for x in d); m["steal"] = int(open("/proc/stat").readline().split()[8]); m["t"] = time.time()
        return m
    try:
        for _ in range(600):
            time.sleep(.2)
            try:
                if sum(v for k, v in scrape().items() if re.match("(calls|requests?)_.*(total|count)", k) or k.startswith("waits_total") and 'class="write"' in k) > 1000: break
            except Exception as e: why = e
            if b.poll() is not None: raise Exception('never began')
        time.sleep(warm); a = scrape(); t = secs - 3; pt = min(t, 10)
        time.sleep(t - pt); sh(f"perf record -F 199 -g -o {D}/perf.data -p {','.join(p for p, _ in nodes())} -- sleep {pt}"); z = scrape()
        if small: sh(f'curl -so {D}/{name}.allocs http://{nodes()[0][1]}/debug/pprof/allocs; cp {D}/perf.data {D}/{name}.perf')
        b.wait()
        o = json.load(open(D + "/o.json"))
    except Exception as e:
        b.terminate(); b.wait(); return say(f"{name} failed {e!r} " + open(D + "/out").read()[-300:])
    dt = z["t"] - a["t"]; ops = o["rate"] * dt; d = lambda k: z[k] - a[k]; O = o["ops"]; L = ("login", "list")
    say(f"{name}@{rate}: {o['rate']:.0f}/s {o['server_cpu_us_per_op']:.0f}us look {O['login']['p50_ms']:.2f}/{max(O[k]['p99_ms'] for k in L):.1f} wr {O['close']['p50_ms']:.1f}/{max(O[k]['p99_ms'] for k in O if k not in L):.0f} err {sum(v['errors'] for v in O.values())} wrong {o['wrong_answers']} floor {o['floor']['p99_ms']:.1f} rss {o['server_rss_bytes'] >> 20} steal {d('steal') / dt:.0f}%")
    gc = next((k for k in z if re.match("go_gc_(duration_seconds_count|cycles_total)", k)), "")
    say(f" /op: rd {d('dr') / ops:.2f} KBr {d('read_bytes') / ops / 1e3:.1f} KBw {d('write_bytes') / ops / 1e3:.1f} tbl {d('engine_written_bytes_total') / ops / 1e3:.1f} hit {d('engine_cache_hits_total') / ops:.1f} miss {d('engine_cache_misses_total') / ops:.2f} sw {d('sw') / ops:.1f} runq {d('runq') / ops / 1e3:.0f} pre {sum(d(k) for k in z if k.startswith('waits_total') and 'disk_reads' in k) / ops:.2f} heapKB {d('go_memstats_alloc_bytes_total') / ops / 1e3:.1f}; gc/s {d(gc) / dt:.1f} amp {z['engine_read_amplification']:.0f}")
    w = collections.Counter()
    for k in z:
        if k.startswith("wait_seconds"): w[re.search('cause="(.*?)"', k)[1]] += d(k) / ops * 1e3
    say(" wait ms/op " + " ".join(f"{k} {v:.2f}" for k, v in w.most_common(4)))
    profile(D + "/perf.data", o["rate"] * pt, None)
match sys.argv[1]:
    case "load":
        say(sh(f"{sys.argv[2]} bench load {' '.join(F)} --dir {D}/big --restore-load -- --memory 6GiB --log-retain 128MiB 2>&1 | tail -1; rm {D}/big/n?/BALLAST; du -sm {D}/big | cut -f1; df -m {D} | tail -1; lscpu | grep 'Model name' | tr -s ' '").strip())
    case "settle": sh(f"for n in {D}/big/n?; do {sys.argv[2]} adopt $n; done; {sys.argv[2]} bench steady {' '.join(F)} --dir {D}/big --loaded --unchanged --mix login=1 --rate 10 --warmup 0s --duration {sys.argv[3]}s -- --memory {int(CAP[:-3]) // 2}MiB; rm {D}/big/n?/BALLAST; sync")
    case "run": run(*sys.argv[2:5], int(sys.argv[5]), sys.argv[6:])
    case "next":
        text = open(D + "/report").read(); print("\n" * 3 + text[:1950]); open(D + "/report", "w").write(text[1950:])
