#!/usr/bin/env python3
"""Prints what run.py has counted: counts.py RESULTS..."""

import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

# What a lane pays, in microseconds. These were fitted to runs in real time; journal/speed/slow-clocks.md has how.
PAGE, MESSAGE, SOCKET_CALL, CYCLE = 5.8, 4.2, 6.9, 11.5
MOST_CYCLES = 2000  # a second, which a full loop makes

Lane = defaultdict[str, Counter[str]]


def rates(path: Path, begin: int, end: int) -> Counter[str]:
    """Returns one process's counts for a second."""
    lines = [json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")]
    first, *_, last = (line for line in lines if begin <= line["t"] <= end)
    return Counter({key: (n - first.get(key, 0)) / (last["t"] - first["t"]) for key, n in last.items()})


def load_of(lane: Lane) -> float:
    """Prices a lane's counts, as a share of its core."""
    pages = lane["clients"]["Page"]
    messages = lane["in"].total() + lane["out"].total() + 2 * (lane["clients"].total() - pages)
    calls = lane["loop"]["reads"] + lane["packets"].total()
    cycles = min(lane["loop"]["cycles"], MOST_CYCLES)
    return (PAGE * pages + MESSAGE * messages + SOCKET_CALL * calls + CYCLE * cycles) / 1e6


def listing(counts: Counter[str], per: float, least: float, digits: int) -> str:
    return " ".join(f"{kind}={n / per:.{digits}f}" for kind, n in counts.most_common() if n / per >= least)


def report(results: Path) -> None:
    run, bench = (json.loads((results / name).read_text()) for name in ("run.json", "bench.json"))
    rate, window = bench["rate"], (int(bench["start"]), int(bench["start"]) + run["seconds"])
    clients, nodes = rates(results / "generator.jsonl", *window), Counter[str]()
    lanes: defaultdict[str, Lane] = defaultdict(lambda: defaultdict(Counter))
    all_lanes: Lane = defaultdict(Counter)
    served = Counter[str]()
    for path in results.glob("n*.jsonl"):
        for key, n in rates(path, *window).items():
            match key.split("."):
                case [lane, group, kind]:
                    lanes[f"{path.stem}.{lane}"][group][kind] += n
                    all_lanes[group][kind] += n
                    served[path.stem] += n if group == "clients" else 0
                case _:
                    nodes[key] += n
    ops, packets = bench["ops"], nodes["packets"] + clients["packets"]
    waits = " ".join(f"{name}={op['p50_ms']:.1f}/{op['p99_ms']:.1f}" for name, op in ops.items() if op["count"])
    errors = sum(op["errors"] for op in ops.values())
    idle = sum(n < served.total() / len(served) / 20 for n in served.values())
    print(f"{results}: {run['nodes']} nodes of {run['lanes']} lanes, {rate:.0f} a second")
    print(
        f"  wrong {bench['wrong_answers']}, errors {errors}, visible in {bench['max_visible_ms']} ms; p50/p99 {waits}"
    )
    print(
        f"  each operation: {packets / rate:.2f} packets ({clients['packets'] / rate:.2f} from clients),"
        f" {all_lanes['out'].total() / rate:.2f} messages between nodes, {nodes['syncs'] / rate:.2f} syncs,"
        f" {nodes['bytes'] / rate:.0f} bytes, {nodes['cpu'] / rate / 1e3:.0f} us of the nodes' CPU"
    )
    print(
        f"  {run['connections']} connections; {idle} nodes served under a twentieth of the mean;"
        f" the run kept {(nodes['cpu'] + clients['cpu']) / 1e9 / run['slow']:.1f} real cores busy"
    )
    print("  packets:", listing(all_lanes["packets"], rate, 0.005, 3))
    print("  messages:", listing(all_lanes["out"], rate, 0.005, 3))
    print(f"  mean lane {sum(map(load_of, lanes.values())) / len(lanes):.0%}")
    for name, lane in sorted(lanes.items(), key=lambda item: -load_of(item[1]))[:4]:
        taken = lane["in"] + lane["clients"]
        print(
            f"  {name} {load_of(lane):.0%}: {lane['loop']['reads']:.0f} reads, {lane['packets'].total():.0f} packets;",
            listing(taken, 1, taken.total() / 50, 0),
        )


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    for argument in sys.argv[1:]:
        report(Path(argument))
