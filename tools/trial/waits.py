#!/usr/bin/env python3
"""THROWAWAY. Who waits for a processor, while the collector marks and at other times. Reads `go tool trace -d=parsed`."""
import collections, re, sys
C = collections.Counter; kind, since, marks, waits, stw, opened = {}, {}, [], [], [], {}; g = None
for l in sys.stdin:
    if l[0] == "\t":
        if g and g not in kind:
            for k, p in (("loop", "Loop).drive"), ("syncer", "Store).Run"), ("marker", "gcBgMarkWorker")):
                if p in l and "Run.func" not in l: kind[g] = k
        continue
    if l[:2] != "M=": continue
    t = int(re.search(r"Time=(\d+)", l)[1]) / 1e6; g = None
    if m := re.search(r'GoID=(\d+) (\w+)->(\w+) Reason="(.*?)"', l):
        if m[2] in ("Running", "Syscall"): g = m[1]
        if m[1] in since: a, s = since[m[1]]; waits.append((m[1], s, a, t))
        since[m[1]] = (t, m[2] + ">" + m[3] + ":" + m[4][:9])
    elif m := re.search(r'Range(Begin|End) .*Name="(.*?)"', l):
        key = m[2] + (l.split()[2] if "assist" in m[2] or "sweep" in m[2] else "")
        if m[1] == "Begin": opened[key] = t
        elif key in opened: (marks if "concurrent mark" in key else stw).append((opened.pop(key), t, m[2]))
print("marks", " ".join(f"{b - a:.0f}" for a, b, _ in marks), "|", " ".join(f"{n[15:30]}{b - a:.1f}" for a, b, n in stw if "stop" in n and b - a > .5), "assist", round(sum(b - a for a, b, n in stw if "assist" in n)))
T, N, M = C(), C(), C()
for g, s, a, b in waits:
    if g in kind and (">Runnable" in s or ">Waiting" in s and kind[g] == "loop" or ">Running" in s and kind[g] == "marker"):
        k = ("GC" if any(x - 1 < b and a < y for x, y, _ in marks) else "--", kind[g], s.replace("Running", "R").replace("Runnable", "Q")); T[k] += b - a; N[k] += 1; M[k] = max(M[k], b - a)
print("; ".join(f"{' '.join(k)} {T[k]:.0f}ms/{N[k]} max{M[k]:.1f}" for k in sorted(T) if T[k] > 2))
