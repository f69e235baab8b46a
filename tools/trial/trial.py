#!/usr/bin/env python3
"""THROWAWAY. trial.py run BIN 'BENCH FLAGS' STEP... | next.  A step is RATE[:knob=v,...[:p|P]]; p profiles, P at length."""
import collections, json, os, re, subprocess as sp, sys, time
D = os.environ.get("D", "/tmp/trial"); os.makedirs(D, exist_ok=True)
K = "/dev/shm/knobs"
SECS, WARM = int(os.environ.get("SECS", 4)), int(os.environ.get("WARM", 1))
def say(s: str) -> None: print(s, flush=True); open(D + "/report", "a").write(s + "\n")
def sh(c: str) -> str: return sp.run(c, shell=True, capture_output=True, text=True).stdout
CATS = [("gc", "gcBgMarkWorker|gcAssist|bgsweep|bgscav"), ("engine", r"DB\).compact|compactAndWrite|runCompaction|flushIf|sstable\.\(\*writeQueue|RawRowWriter|mergeAll"), ("touch", r"sys/memory\."),
 ("sync", r"raftlog.\(\*(Store\).(Run|keepAhead)|sideSyncer)"), ("nap", r"sched\.Nap"), ("await", r"Poller\)\.Await"), ("bell", r"Poller\)\.Interrupt|futex\)\.Ring"), ("epoll", r"poller\.ready"),
 ("wrCli", r"ClientConn\)\.flush"), ("wrPeer", r"(sideLink|peer)\)\.flush"), ("wrHTTP", r"Sockets\)\.Flush"), ("rdCli", r"native\.\(\*reader"), ("rdPeer", r"Poller\)\.Poll.*|transport\.\(\*peer\)\.read"),
 ("lookup", r"Lane\)\.runUrgent"), ("tick", r"Lane\)\.Every"), ("flush", r"worker\)\.Flush"), ("resume", r"Set\)\.resume"), ("deliver", r"delivery\)\.take"), ("write", r"submission\)|Share\)"),
 ("loop", r"sched\.\(\*Loop|sched\.\(\*Lane"), ("sysmon", "sysmon"), ("gosched", r"runtime\.(schedule|findRunnable|mcall|exitsyscall|mstart)")]
short = lambda n: re.sub(r"[()*]|runtime\.|^.*/|internal", "", re.sub(r"\[.*\]", "", n))[-24:]
def tree(folded: dict, start: str, least: float) -> str:
    T = lambda: [0, collections.defaultdict(T)]; root = T()
    for stack, v in folded.items():
        fr, n = stack.split(";"), root
        for f in fr[next((i for i, f in enumerate(fr) if re.search(start, f)), len(fr)):]: n = n[1][short(f).split(".")[-1][-18:]]; n[0] += v
    def show(n: list) -> str:
        out = []
        for k, c in sorted(n[1].items(), key=lambda x: -x[1][0]):
            if (v := c[0]) < least: continue
            while c[1] and (m := max(c[1].items(), key=lambda x: x[1][0]))[1][0] > .85 * v: k, c = m
            out.append(f"{k} {v:.1f}" + (f"({t})" if (t := show(c)) else ""))
        return " ".join(out)
    return show(root)
def profile(path: str, ops: float, pids: set, deep: bool) -> None:
    cats, kern, flat, cum, kflat = (collections.Counter() for _ in range(5)); w = 1e6 / 499 / ops; folded = collections.Counter()
    for s in sh(f"perf script -i {path} -F comm,pid,ip,sym 2>/dev/null").split("\n\n"):
        ls = s.strip().splitlines()
        fr = [l.split(None, 1) for l in ls[1:] if len(l.split()) > 1]
        if not fr or ls[0].split()[-1] == "0": continue
        names = [f[1] for f in fr]; text = " ".join(names); k = len(fr[0][0]) == 16
        if ls[0].split()[-1] not in pids: cats["~other"] += w; continue
        c = next((n for n, p in CATS if re.search(p, text)), "rest")
        cats[c] += w; kern[c] += w * k; (kflat if k else flat)[names[0]] += w
        for n in set(names): cum[n] += w
        folded[c + ";" + ";".join(reversed(names))] += w
    open(D + "/folded", "w").writelines(f"{k} {v}\n" for k, v in folded.items())
    say("  " + " ".join(f"{c} {v:.1f}" + (f"({kern[c]:.0f})" if .15 < kern[c] / v < .85 else "") for c, v in cats.most_common() if v >= .4))
    if deep:
        say("  K " + " ".join(f"{short(k)} {v:.1f}" for k, v in kflat.most_common(14)))
        say("  U " + " ".join(f"{short(k)} {v:.1f}" for k, v in flat.most_common(int(os.environ.get("FLAT", 14)))))
        for c in os.environ.get("TREE", "").split(): say("  " + tree(folded, c, float(os.environ.get("THR", .7))))
        if p := os.environ.get("CUM"): say("  C " + " ".join(f"{short(k)} {v:.1f}" for k, v in cum.most_common() if re.search(p, k) and v > .5))
def counts(pids: list) -> collections.Counter:
    m = collections.Counter(t=time.time())
    tcp = [l.split() for l in open("/proc/net/snmp") if l.startswith("Tcp:")]; m["seg"] = int(tcp[1][tcp[0].index("OutSegs")])
    m["steal"] = int(open("/proc/stat").readline().split()[8])
    m["disk"] = max(int(l.split()[9]) for l in open("/proc/diskstats")) / 2048
    for p in pids:
        m["rss"] += int(open(f"/proc/{p}/statm").read().split()[1]) / 256
        if os.path.exists(f"{K}.{p}"):
            for l in open(f"{K}.{p}"): m["c:" + l.split()[0]] += int(l.split()[1])
        for t in os.listdir(f"/proc/{p}/task"):
            try: s = open(f"/proc/{p}/task/{t}/schedstat").read().split(); m["runq"] += int(s[1]); m["sw"] += int(s[2]); m["q" + t] = int(s[1]); m["loop" + t] = len(os.sched_getaffinity(int(t))) < 3
            except OSError: pass
    return m
def seconds(o: dict, ks: str, secs: dict) -> None:
    import hashlib, math, statistics as st
    rows, text = [], []
    for i, s in enumerate(o["series"]):
        t = o["start"] + i; w = s["waits"]
        row = dict(t=t, cpu=s["server_cpu_s"], L50=w["login"]["p50_ms"], L99=w["list"]["p99_ms"], W50=w["close"]["p50_ms"], W99=w["signup"]["p99_ms"]); rows.append(row)
        if t in secs and t + 1 in secs:
            a, z = secs[t], secs[t + 1]; d = lambda k: z[k] - a[k]; row["gc"] = d("c:gc")
            runq = sum(d("q" + k[4:]) for k in z if k[:4] == "loop" and z[k] and a[k]) / 1e6
            gaps = sorted(((d(k) / 1e3, k[3:]) for k in z if k[:3] == "c:~"), reverse=True) or [(0, "")]
            text.append(f"{row['L99']:.0f}/{row['W99']:.0f}" + "G" * d("c:gc") + (f" s{d('c:slowsync') / 1e3:.0f} q{runq:.0f} d{d('disk'):.0f} m{d('rss'):.0f} x{d('steal') * 10} l{w['late']['p99_ms']:.0f} g{sum(g for g, _ in gaps):.0f}" + (gaps[0][1] if gaps[0][0] > 30 else "") if row["W99"] > float(os.environ.get("SPIKE", 45)) or i % 15 == 7 else ""))
    if os.environ.get("SECONDS_"): say("  " + "|".join(text))
    for name, v in (k.split("=") for k in ks.split(",") if "/" in k):
        vs = v.split("/"); arm = lambda r: hashlib.md5(f"{name}{r['t']}".encode()).digest()[0] % len(vs)
        for j in range(1, len(vs)):
            out = []
            for k in ("cpu", "L50", "L99", "W50", "W99"):
                pairs = [math.log(min(y[k], 1e4) / min(x[k], 1e4)) * (1 if arm(y) else -1) for n in (1, 2) for x, y in zip(rows, rows[n:]) if {arm(x), arm(y)} == {0, j} and min(x[k], y[k]) > 0]
                pairs = sorted(pairs)[len(pairs) // 8:len(pairs) - len(pairs) // 8]
                out.append(f"{k}{st.mean(pairs) * 100:+.1f}~{st.stdev(pairs) / math.sqrt(len(pairs) / 4) * 100:.1f}" if len(pairs) > 3 else "")
            say(f"  {name}={vs[j]} " + " ".join(out))
def run(binary: str, flags: str, steps: list) -> None:
    steps = [(s + "::").split(":")[:3] for s in steps]; pass
    def knobs(i: int) -> None: open(K + "~", "w").write(steps[i][1]); os.rename(K + "~", K)
    knobs(0); sh(f"rm -f {D}/o.json; sync"); say(f"# {os.path.basename(binary)} {flags}"[:90])
    size = os.environ.get("SIZE", "--accounts 100000 --orders 300000")
    b = sp.Popen(f"exec {binary} bench sweep {size} --audit=false --rates {','.join(s[0] for s in steps)} --duration {SECS}s --warmup {WARM}s --json {D}/o.json {flags}", shell=True, env=dict(os.environ, LL_KNOBS=K), stdout=sp.PIPE, stderr=sp.STDOUT, text=True)
    def until(word: str) -> str:
        while word not in (l := b.stdout.readline()):
            if not l: raise EOFError(last[-1:])
            last.append(l)
        return l
    notes, last, secs = [], [], {}
    try:
        until("loaded")
        pids = [p for p in sh(f"pgrep -P {b.pid}").split() if "node" in open(f"/proc/{p}/cmdline").read().split("\0")]
        cpus = sorted(set().union(*(os.sched_getaffinity(int(t)) for p in pids for t in os.listdir(f"/proc/{p}/task"))))
        for i, (rate, _, prof) in enumerate(steps):
            knobs(i); time.sleep(.2)
            for _ in range(300):
                seg = counts([])["seg"]; time.sleep(.1)
                if counts([])["seg"] - seg > int(rate) * .1: break
            time.sleep(WARM); a = counts(pids)
            if SECS > 25:
                end = time.time() + SECS - 1
                while time.time() < end: time.sleep(1.03 - time.time() % 1); secs[int(time.time())] = counts(pids)
            elif prof: sh(f"perf record -F 499 -g -o {D}/perf{i} -C {','.join(map(str, cpus))} -- sleep {SECS - 1.5}")
            else: time.sleep(SECS - 1)
            z = counts(pids); notes.append((a, z)); until("ops/s")
    except (EOFError, OSError) as e: say(f"failed {e!r}"[:300])
    b.stdout.read(); b.wait()
    text, results, dec = open(D + "/o.json").read().strip() if os.path.exists(D + "/o.json") else "", [], json.JSONDecoder()
    while text: o, n = dec.raw_decode(text); results += o.get('runs') or [o]; text = text[n:].strip()
    for i, ((rate, ks, prof), (a, z), o) in enumerate(zip(steps, notes, results)):
        if ks == "skip": continue
        mid = lambda k: sorted(s["waits"][k]["p99_ms"] for s in o["series"])[(len(o["series"]) - 1) // 2]
        O = o["ops"]; L = ("login", "list"); dt = z["t"] - a["t"]; ops = o["rate"] * dt; d = lambda k: z[k] - a[k]; err = sum(v["errors"] for v in O.values())
        say(f"{int(rate) // 1000}k {ks} {o['server_cpu_us_per_op']:.0f}us g{o.get('generator_cpu_us_per_op', 0):.0f} L{O['login']['p50_ms']:.2f}/{mid('list'):.1f}/{max(O[k]['p99_ms'] for k in L):.1f} W{O['close']['p50_ms']:.1f}/{mid('signup'):.0f}/{max(O[k]['p99_ms'] for k in O if k not in L):.0f} l{o['other_waits']['late']['p99_ms']:.1f} pk{d('seg') / ops:.1f} p{d('c:toPeer') / ops:.2f}"
            + (f" ERR{err}" if err else "") + (" WRONG" if o["wrong_answers"] else "") + (f" steal{d('steal') / dt:.0f}" if d("steal") / dt > 15 else ""))
        if os.environ.get("KOP"): say("  /kop " + " ".join(f"{k[2:]} {d(k) / ops * 1000:.3g}" for k in sorted(z) if k[:2] == "c:" and k[2] != "~" and d(k)))
        if "gaps" in ks: say("  ms/s " + " ".join(f"{k[3:]} {d(k) / dt / 1000:.0f}" for k in sorted(z, key=d, reverse=True) if k[:3] == "c:~" and d(k) / dt > 2500))
        if os.environ.get("SERIES"): say("  " + " ".join(f"{s['waits']['list']['p99_ms']:.0f}/{s['waits']['signup']['p99_ms']:.0f}" for s in o["series"]))
        if SECS > 25: seconds(o, ks, secs)
        elif prof: profile(f"{D}/perf{i}", o["rate"] * (SECS - 1.5), set(pids), prof == "P")
if sys.argv[1] == "run": run(sys.argv[2], sys.argv[3], sys.argv[4:])
else:
    text = open(D + "/report").read(); n = 1980
    print(text[:n]); open(D + "/report", "w").write(text[n:])
