#!/usr/bin/env python3
"""THROWAWAY. long.py run NAME BIN RATE SECS 'FLAGS' | read NAME [deep] | next. Samples a long run, second by second."""
import collections, json, os, pickle, re, subprocess as sp, sys, time
C = collections.Counter
D = os.environ.get("D", "/tmp/trial"); os.makedirs(D, exist_ok=True); os.environ["D"] = D; HZ = 99
SAID = []
def say(s): SAID.append(s + "\n")
import atexit; atexit.register(lambda: open(D + "/report", "a").write("".join(SAID)))
def sh(c): return sp.run(c, shell=True, capture_output=True, text=True).stdout
CATS = [(n, re.compile(p)) for n, p in [("mark", "gcBgMarkWorker|gcAssist|wbBufFlush"), ("sweep", "bgsweep|bgscav|sweepone"), ("compact", r"DB\).compact|compactAndWrite|runCompaction"), ("flushE", r"flushIf|sstable\.|mergeAll|pebblekv.*flush"), ("touch", r"sys/memory\."),
 ("sync", r"raftlog.\(\*(Store\).(Run|keepAhead)|sideSyncer)"), ("nap", r"sched\.Nap|Poller\)\.(Await|Interrupt)|poller\.ready"),
 ("wrCli", r"ClientConn\)\.flush"), ("wrPeer", r"(sideLink|peer)\)\.flush"), ("rdCli", r"native\.\(\*reader"), ("rdPeer", r"Poller\)\.Poll"),
 ("lookup", r"Lane\)\.runUrgent"), ("loop", r"sched\.\(\*Loop|sched\.\(\*Lane"), ("gosched", r"sysmon|runtime\.(schedule|findRunnable|mcall|exitsyscall|mstart)")]]
short = lambda n: re.sub(r"[()*]|runtime\.|^.*/|internal", "", re.sub(r"\[.*\]", "", n))[-26:]
def tree(folded, least):
    T = lambda: [0, collections.defaultdict(T)]; root = T()
    for fr, v in folded.items():
        n = root
        for f in fr: n = n[1][short(f).split(".")[-1][-20:]]; n[0] += v
    def show(n):
        out = []
        for k, c in sorted(n[1].items(), key=lambda x: -x[1][0]):
            if (v := c[0]) < least: continue
            while c[1] and (m := max(c[1].items(), key=lambda x: x[1][0]))[1][0] > .88 * v: k, c = m
            out.append(f"{k} {v:.1f}" + (f"({t})" if (t := show(c)) else ""))
        return " ".join(out)
    return show(root)
def counts(pids):
    m = C(); tcp = [l.split() for l in open("/proc/net/snmp") if l.startswith("Tcp:")]; m["seg"] = int(tcp[1][tcp[0].index("OutSegs")])
    m["steal"] = int(open("/proc/stat").readline().split()[8])
    d = max((l.split() for l in open("/proc/diskstats")), key=lambda f: int(f[9]))
    m["disk"], m["wr"], m["wrms"], m["fl"], m["flms"] = int(d[9]) / 2048, int(d[7]), int(d[10]), int(d[18]), int(d[19])
    for p in pids:
        m["rss"] += int(open(f"/proc/{p}/statm").read().split()[1]) / 256
        if os.path.exists(f"/dev/shm/counts.{p}"):
            for l in open(f"/dev/shm/counts.{p}"): m["c:" + l.split()[0]] += int(l.split()[1])
        for t in os.listdir(f"/proc/{p}/task"):
            try:
                s = open(f"/proc/{p}/task/{t}/schedstat").read().split()
                if len(os.sched_getaffinity(int(t))) < 4: m["q" + t] = int(s[1]); m["r" + t] = int(s[0])
            except OSError: pass
    return m
def run(name, binary, rate, secs, flags):
    sh("sync"); out = open(f"{D}/{name}.out", "w")
    b = sp.Popen(f"exec {binary} bench steady --audit=false --rate {rate} --duration {secs}s --json {D}/{name}.json {flags}", shell=True, stdout=out, stderr=out)
    while b.poll() is None and "loaded" not in open(f"{D}/{name}.out").read(): time.sleep(.2)
    pids = [p for p in sh(f"pgrep -P {b.pid}").split() if "node" in open(f"/proc/{p}/cmdline").read().split("\0")]
    perf = os.environ.get("PERF") and sp.Popen(f"exec perf record -q -k CLOCK_REALTIME -F {HZ} -g -o /dev/shm/{name}.perf -C {','.join(map(str, os.sched_getaffinity(0)))}", shell=True)
    rows = {}
    while b.poll() is None:
        time.sleep(1.01 - time.time() % 1)
        try: rows[int(time.time())] = counts(pids)
        except OSError: pass
    if perf: perf.send_signal(2); perf.wait()
    pickle.dump((pids, str(b.pid), rows, f"{binary} {rate} {secs}s {flags} {os.environ.get('LLK', '')}"), open(f"{D}/{name}.pk", "wb"))
def stages(o, pids, title, rows):
    import hashlib, math, statistics as st
    H = collections.defaultdict(lambda: collections.defaultdict(C)); t0 = o["start"]; S = {t: s for t, s in enumerate(o["series"], t0) if {"login", "list", "close", "signup"} <= set(s["waits"])}
    for p in pids:
        if os.path.exists(f"{D}/hist.{p}"):
            for l in open(f"{D}/hist.{p}"):
                t, k, *bs = l.split()
                for b in bs: H[int(t)][k][int(b.split(":")[0])] += int(b.split(":")[1])
    def q(ts, k, ps):
        h = sum((H[t][k] for t in ts), C()); n = sum(h.values()); out = []
        for p in ps:
            c = 0
            for b in sorted(h):
                if (c := c + h[b]) >= p * n: out.append(2 ** (b // 4) * (1 + (b % 4 + .5) / 4) / 1000); break
        return "/".join(f"{v:.2g}".lstrip("0") for v in out)
    H["x"]; W = lambda t: max(S[t]["waits"][k]["p99_ms"] for k in ("close", "signup"))
    def line(label, ts, full):
        if not ts: return
        m = lambda f: st.median(map(f, ts)); w = lambda k, p: m(lambda t: S[t]["waits"][k][p + "_ms"])
        say(f" {label}({len(ts)}) cpu{m(lambda t: S[t]['server_cpu_s'] / max(S[t]['answered'], 1)) * 1e6:.0f} L{w('login', 'p50'):.2f}/{w('list', 'p99'):.1f} W{w('close', 'p50'):.1f}/{m(W):.1f} " + " ".join(f"{k} {q(ts, k, (.5, .99))}" for k in (sorted(set().union(*(H[t] for t in ts))) if full else ()) if k != "gc"))
    gc = [t for t in S if H[t]["gc"]]; calm = [t for t in S if t not in gc]
    line("calm", calm, 1); line("gc", gc, 1); line("bad", [t for t in calm if W(t) > 3 * st.median(map(W, calm))], 1)
    top = lambda t, k: 2 ** ((b := max(H[t][k], default=0)) // 4) * (1 + (b % 4 + .5) / 4) / 1000
    say(f" over 25: {sum(W(t) > 25 for t in S)}; by 30 s W/cpu: " + " ".join(f"{st.median(map(W, ts)):.0f}/{st.mean(S[t]['server_cpu_s'] for t in ts) * 10:.0f}" for a in range(t0, max(S), 30) if (ts := [t for t in S if a <= t < a + 30])))
    say(f" seconds with a sync over 28 ms: {sum(top(t, 'sync') > 28 for t in S)}; deletions over 16 ms: {sum(n for t in S for b, n in H[t]['del'].items() if b >= 56)}; MB {rows[max(t for t in rows if t <= max(S))]['disk'] - rows[t0]['disk']:.0f}")
    for t in sorted(sorted(S, key=W)[-14:]):
        if t in rows and t + 1 in rows:
            d = lambda k: rows[t + 1][k] - rows[t][k]
            say(f"{t - t0}{'G' * (t in gc)} W{W(t):.0f} T{S[t]['waits']['token_list']['p99_ms']:.0f} l{S[t]['waits']['late']['p99_ms']:.0f} x{d('steal')} d{d('disk'):.0f} w{d('wrms') / max(d('wr'), 1):.1f} s{q([t], 'sync', (.5,))}/{top(t, 'sync'):.0f} c{top(t, 'cycle'):.0f}x{sum(H[t]['cycle'].values())} D{top(t, 'del'):.0f}x{sum(H[t]['del'].values())}/{sum(n for b, n in H[t]['del'].items() if b >= 56)}")
    period = int(os.environ.get("PERIOD", 1)); knobs = [(k.split("=")[0], k.split("=")[1].split("/")) for k in title.split(" ")[-1].split(",") if "/" in k and "=" in k]
    arm = lambda name, vs, t: t // 4 % len(vs) if name == 'gcv' else hashlib.md5(f"{name}{t // period}".encode()).digest()[0] % len(vs)
    cols = [(n, vs, j) for n, vs in knobs if n[:2] != "gc" for j in range(1, len(vs))]
    for n, vs in knobs:
        for j, v in enumerate(vs):
            if n[:2] == "gc": line(f"{n}={v}", ts := [t for t in gc if arm(n, vs, t) == j and t % 4 == 0], 1); say("   " + " ".join(f"{S[t]['waits']['list']['p99_ms']:.0f}/{W(t):.0f}" for t in ts))
    if not cols: return
    def fit(y):  # a robust regression on differences of neighbouring seconds
        X = [([(arm(n, vs, t + d) == j) - (arm(n, vs, t) == j) for n, vs, j in cols], math.log(min(y(t + d), 1e4) / min(y(t), 1e4))) for t in calm for d in (1, 2, 3) if t + d in calm and min(y(t), y(t + d)) > 0]
        b = [0.] * len(cols); r = [v for _, v in X]
        for _ in range(25):
            s = 1.5 * st.median(map(abs, r)) + 1e-9
            for i in range(len(cols)):
                ws = [min(1, s / (abs(e) + 1e-9)) for e in r]; step = sum(w * x[i] * e for w, (x, _), e in zip(ws, X, r)) / (sum(w * x[i] ** 2 for w, (x, _) in zip(ws, X)) + 1e-9)
                b[i] += step; r = [e - step * x[i] for (x, _), e in zip(X, r)]
        return b, s * 1.5 / math.sqrt(len(calm))
    F = {k: fit(f) for k, f in dict(cpu=lambda t: S[t]["server_cpu_s"], gen=lambda t: S[t]["generator_cpu_s"], L50=lambda t: S[t]["waits"]["login"]["p50_ms"], L99=lambda t: S[t]["waits"]["list"]["p99_ms"], W50=lambda t: S[t]["waits"]["close"]["p50_ms"], W99=W).items()}
    say(" err " + " ".join(f"{k}~{e * 100:.1f}" for k, (_, e) in F.items()))
    for i, (n, vs, j) in enumerate(cols): say(f" {n}={vs[j]} " + " ".join(f"{(math.exp(b[i]) - 1) * 100:+.1f}" for b, _ in F.values()))
def read(name, deep):
    pids, gen, rows, title = pickle.load(open(f"{D}/{name}.pk", "rb")); say(f"# {name} {title}")
    try: o = json.load(open(f"{D}/{name}.json"))
    except (OSError, ValueError): return say(open(f"{D}/{name}.out").read()[-400:])
    O = o["ops"]; t0, n = o["start"], len(o["series"]); ops = o["rate"] * n
    say(f"{o['rate']:.0f} {o['server_cpu_us_per_op']:.0f}us g{o['generator_cpu_us_per_op']:.0f} " + " ".join(f"{k[:6]} {v['p50_ms']:.1f}/{v['p99_ms']:.1f}" for k, v in O.items()) + f" late{o['other_waits']['late']['p99_ms']:.1f} err{sum(v['errors'] for v in O.values())} wrong{o['wrong_answers']} rss{o['server_rss_bytes'] >> 20} broken{len(o['limits_broken'])}")
    if t0 in rows and t0 + n - 1 in rows:
        a, z = rows[t0], rows[t0 + n - 1]; say(f" pk{(z['seg'] - a['seg']) / ops:.2f} steal{(z['steal'] - a['steal']) / n / 32:.2f}% disk{(z['disk'] - a['disk']) / n:.0f} " + " ".join(f"{k[2:]} {(z[k] - a[k]) / ops * 1000:.3g}" for k in sorted(z) if k[:2] == "c:"))
    per, cats, kern, flat, folded, gfold, seen = collections.defaultdict(C), C(), C(), C(), C(), C(), {}; w = 1e6 / HZ / ops
    if os.path.exists(f"/dev/shm/{name}.perf"):
        for s in sh(f"perf script --no-inline -i /dev/shm/{name}.perf -F pid,time,ip,sym 2>/dev/null").split("\n\n"):
            head, _, body = s.strip().partition("\n")
            if not body: continue
            pid, t = head.split()[:2]; t = int(float(t[:-1]))
            if pid == "0" or not t0 <= t < t0 + n: continue
            fr = [l.split(None, 1) for l in body.splitlines()]; names = tuple(f[-1] for f in reversed(fr))
            if pid == gen: gfold[names] += w; per[t]["gmark"] += "runtime.gcDrain" in names or "runtime.gcDrainN" in names; continue
            if pid not in pids: cats["other"] += w; continue
            if names not in seen: text = " ".join(names); seen[names] = next((c for c, p in CATS if p.search(text) and not (c == "flushE" and "sched.(*L" in text)), "rest")
            c = seen[names]; cats[c] += w; per[t][c] += 1; kern[c] += w * (len(fr[0][0]) == 16); flat[names[-1]] += w; folded[names] += w
        say(" " + " ".join(f"{c} {v:.1f}({kern[c]:.0f})" for c, v in cats.most_common()))
        if deep:
            say(" F " + " ".join(f"{short(k)} {v:.1f}" for k, v in flat.most_common(50))); say(" T " + tree(folded, .45)); say(" G " + tree(gfold, .7))
    stages(o, pids, title, rows)
    if os.environ.get("SERIES") == "0": return
    text = []
    for i, s in enumerate(o["series"]):
        t, ws = t0 + i, s["waits"]; W = ws.get("signup", {}).get("p99_ms", 0); x = f"{ws.get('list', {}).get('p99_ms', 0):.0f}/{min(W, 999):.0f}"
        if (W > float(os.environ.get("SPIKE", 25)) and len(" ".join(text)) < 3500 or i % 20 == 10) and t in rows and t + 1 in rows:
            a, z, p = rows[t], rows[t + 1], per[t]; d = lambda k: z[k] - a[k]
            x += "[" + "".join(f"{l}{p[c]}" for l, c in (("m", "mark"), ("s", "sweep"), ("c", "compact"), ("f", "flushE"), ("t", "touch"), ("G", "gmark")) if p[c] > 3)
            x += f" b{max([d(k) for k in z if k[0] == 'r' and k[1].isdigit() and a[k]] + [0]) / 1e7:.0f}q{max([d(k) for k in z if k[0] == 'q' and a[k]] + [0]) / 1e7:.0f}d{d('disk'):.0f}w{d('wrms') / max(d('wr'), 1):.1f}y{d('flms') / max(d('fl'), 1):.1f}l{ws['late']['p99_ms']:.0f}" + (f"x{d('steal')}" if d("steal") > 9 else "") + "".join(f" {k[3:]}{d(k)}" for k in z if k[:3] == "c:~" and d(k)) + "]"
        text.append(x)
    say(" ".join(text))
if sys.argv[1] == "run": run(*sys.argv[2:])
elif sys.argv[1] == "read": read(sys.argv[2], len(sys.argv) > 3)
else:
    text = open(D + "/report").read(); print(text[:1980]); open(D + "/report", "w").write(text[1980:])
