#!/usr/bin/env python3
"""Prints where the servers' time went, from the archives that `machine.py pack` has made."""

import argparse
import tarfile

TICKS = 100  # in a second
COLUMNS = "user nice system idle iowait irq softirq steal nodes written".split()


def samples(archive):
    with tarfile.open(archive) as logs:
        if "samples.log" not in logs.getnames():
            return {}
        rows = [list(map(int, line.split())) for line in logs.extractfile("samples.log")]
    # A node that restarts counts from 0 again.
    return {now[0]: dict(zip(COLUMNS, (max(b - a, 0) for a, b in zip(before[1:], now[1:])))) for before, now in zip(rows, rows[1:])}


def finished(machine, start, end):
    """Returns when a machine had written all but a fiftieth of what it wrote in a phase."""
    seconds = [at for at in machine if start < at <= end]
    left = sum(machine[at]["written"] for at in seconds) * 0.98
    for at in seconds:
        if (left := left - machine[at]["written"]) <= 0:
            return at - start
    return 0


def row(machines, name, start, end):
    ends = sorted(finished(machine, start, end) for machine in machines)
    half, most = ends[len(ends) // 2], ends[len(ends) * 9 // 10]
    sums = [{column: sum(second[column] for at, second in machine.items() if start < at <= start + most) for column in COLUMNS}
            for machine in machines]
    each = sorted(1 - (s["idle"] + s["iowait"]) / whole for s in sums if (whole := sum(s[c] for c in COLUMNS[:8])))
    total = {column: sum(s[column] for s in sums) for column in COLUMNS}
    whole = sum(total[column] for column in COLUMNS[:8])
    others = whole - total["idle"] - total["iowait"] - total["steal"] - total["nodes"]
    shares = " | ".join(f"{part / whole:.0%}" for part in (total["nodes"], others, total["iowait"], total["steal"], total["idle"]))
    print(f"| {name} | {end - start} s | {half}; {most}; {ends[-1]} s | {shares} | {total['nodes'] / TICKS / most:.0f} |",
          f"{each[len(each) // 2]:.0%}; {each[-1]:.0%} |")


def main():
    p = argparse.ArgumentParser(description=__doc__)
    p.add_argument("--phase", nargs=3, action="append", required=True, metavar=("NAME", "START", "END"), help="in seconds since 1970")
    p.add_argument("archives", nargs="+")
    options = p.parse_args()
    machines = list(filter(None, map(samples, options.archives)))
    print("| Phase | Took | Half; 90%; last | Computing | Sending | On disk | Stolen | Waiting | The nodes' cores | Busy: median; most |")
    print("|---" + "|--:" * 9 + "|")
    for name, start, end in options.phase:
        row(machines, name, int(start), int(end))


if __name__ == "__main__":
    main()
