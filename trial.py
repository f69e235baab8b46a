"""trial.py SECONDS BENCH-FLAGS...: runs the mix while ideas are switched each second, and fits their effects."""
import math, os, re, subprocess, sys, time
names = "nice syncer procs int3.5 cycle2 hurry inflight nolinger".split()
secs, start = int(sys.argv[1]), int(time.time()) + int(os.environ.get("WAIT", 27))
d = os.environ.get("DIR", "/tmp/tr"); os.system(f"rm -rf {d}")
p = subprocess.Popen(f"GODEBUG=gctrace=1 bin/ledgerline bench sweep --dir {d} --audit=false --seconds --duration {secs}s --start-at {start} {' '.join(sys.argv[2:])} > {d}.log 2>&1", shell=True)
time.sleep(start - time.time() - 1)
pids = subprocess.getoutput(f"pgrep -f '[n]ode --name n. --dir {d}/'").split()
cpu, steal = [], []
for i in range(secs + 1):
    time.sleep(max(start + i - time.time() - .02, 0))
    cpu.append(sum(sum(map(int, open(f"/proc/{q}/stat").read().split()[13:15])) for q in pids))
    steal.append(int(open("/proc/stat").read().split()[8]))
p.wait(); log = open(d + ".log").read()
print(re.search("^sweep.*", log, re.M)[0], "steal", (steal[-1] - steal[0]) // 100)
rows = [[float(v.replace("error", "300")) for v in l.split()] for l in log.splitlines() if re.match(r" +\+\d", l)]
def bits(s):
    h = s * 0x9E3779B97F4A7C15 % 2**64
    return (h ^ h >> 32) * 0x9E3779B97F4A7C15 % 2**64 >> 40
X = [[1] + [bits(start + i) >> b & 1 for b in range(len(names))] + [math.log(steal[i + 1] - steal[i] + 10)] for i in range(secs)]
def fit(y):
    w = [1] * secs
    for _ in range(8):
        n = len(X[0]); A = [[sum(u * x[i] * x[j] for u, x in zip(w, X)) for j in range(n)] + [sum(u * x[i] * v for u, x, v in zip(w, X, y))] for i in range(n)]
        for i in range(n):
            A[i] = [v / (A[i][i] or 1e-9) for v in A[i]]
            A = [r if k == i else [a - r[i] * b for a, b in zip(r, A[i])] for k, r in enumerate(A)]
        beta = [r[-1] for r in A]; res = [abs(v - sum(a * b for a, b in zip(x, beta))) for x, v in zip(X, y)]
        s = 1.48 * sorted(res)[secs // 2]; w = [min(1, 1.3 * s / max(r, 1e-9)) for r in res]
    return " ".join(f"{100 * b:+.0f}" for b in beta[1:]) + f" (se {200 * s / secs**.5:.1f}; median {math.exp(sorted(y)[secs // 2]):.3g})"
print(*names, "steal")
for name, c in ("list", 4), ("create", 6), ("signup", 9):
    print(name, fit([math.log(r[c]) for r in rows[:secs]]))
print("cpu", fit([math.log(b - a) for a, b in zip(cpu, cpu[1:])]))
print(" ".join(f"{r[9]:.0f}" for r in rows)); print("cpu/10s", [cpu[i + 10] - cpu[i] for i in range(0, secs - 9, 10)])
print(subprocess.getoutput(f"grep -h ^gc {d}/logs/n1* | tail -3 | cut -d, -f1-3; grep -h shifted {d}/logs/* | wc -l; rm -rf {d}"))
