#!/usr/bin/env python3
"""Offers three small nodes several times what they can answer, for each kind of call, by the Go client and by HTTP.

    bench/overload.py ./ledgerline [CASE...]    # such as login, or order/http

Each case has 16 CPUs, of which the nodes share three, and as many cases run at once as there is room for. The capacity
is the most that was answered at either of two rates around it. A line gives that, how many times it the flood was, the
share of it that was still answered, the p99 of a refusal, the calls that failed in other ways, the memory's growth in
the flood's last two seconds, and the share of a light load that was answered 3 s later.
journal/bugs/bug-surge-collapses-a-lane.md has the results.
"""

import json
import os
import queue
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CPUS, GENERATOR_CPUS, SECONDS = 16, 13, 4
# A name, its mix, and about the capacity by the Go client and by HTTP.
KINDS = [
    ("login", "login=1", 80_000, 35_000),
    ("page", "list=1", 70_000, 22_000),
    ("token", "create=1,close=1,token_list=2", 25_000, 14_000),
    ("order", "create=1,close=1", 25_000, 14_000),
    ("update", "update=1", 35_000, 18_000),
    ("signup", "signup=1", 18_000, 11_000),
    ("email", "change_email=1", 12_000, 8_000),
]


def run_case(cpus: list[int], name: str, mix: str, guess: int, flags: list[str]) -> str:
    rates = ",".join(str(int(guess * times)) for times in (0.9, 1.5, 5, 0.3))
    with tempfile.TemporaryDirectory() as folder:
        results = Path(folder, "results.json")
        command = f"bench sweep --rates {rates} --duration {SECONDS}s --warmup 0s --mix {mix} --audit=false"
        sizes = f"--accounts 100000 --orders 100000 --generator-cpus {GENERATOR_CPUS} --json {results}"
        pinned = ["taskset", "-c", ",".join(map(str, cpus)), sys.argv[1]]
        ran = subprocess.run(
            [*pinned, *command.split(), *sizes.split(), *flags], capture_output=True, text=True, check=False
        )
        if ran.returncode:
            return f"{name} FAILED: {ran.stderr[-100:]!r}"
        *around, flood, after = json.loads(results.read_text())["runs"]
    capacity = max(run["rate"] for run in around)
    refusals = flood["other_waits"].get("refusal", {"count": 0, "p99_ms": 0})
    others = {code: n for code, n in flood.get("errors_by_code", {}).items() if code != "overloaded"}
    memory = [second["server_rss_bytes"] for second in flood["series"]]
    return (
        f"{name} {capacity:.0f} x{flood['offered_rate'] / capacity:.1f} {flood['rate'] / capacity:.0%}"
        f" {refusals['p99_ms']:.0f}ms {' '.join(f'{code[:7]}={n}' for code, n in others.items()) or '-'}"
        f" {(memory[-1] - memory[-3]) >> 20:+}MB {after['rate'] / after['offered_rate']:.0%}"
    )


def main() -> None:
    cpus = sorted(os.sched_getaffinity(0))
    if len(sys.argv) < 2 or len(cpus) < CPUS:
        sys.exit(__doc__)
    free: queue.Queue[list[int]] = queue.Queue()
    for first in range(0, len(cpus) - CPUS + 1, CPUS):
        free.put(cpus[first : first + CPUS])

    def in_turn(case: tuple[str, str, int, list[str]]) -> str:
        mine = free.get()
        try:
            return run_case(mine, *case)
        finally:
            free.put(mine)

    cases: list[tuple[str, str, int, list[str]]] = [(name, mix, guess, []) for name, mix, guess, _ in KINDS]
    cases += [(f"{name}/http", mix, guess, ["--http"]) for name, mix, _, guess in KINDS]
    if unknown := set(sys.argv[2:]) - {case[0] for case in cases}:
        sys.exit(f"there is no case {min(unknown)}")
    with ThreadPoolExecutor(free.qsize()) as pool:
        for line in pool.map(in_turn, [case for case in cases if case[0] in sys.argv[2:] or not sys.argv[2:]]):
            print(line, flush=True)


if __name__ == "__main__":
    main()
