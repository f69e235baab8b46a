#!/usr/bin/env python3
"""Shows where the time of a cluster's machines goes.

Run `record` on each machine while a load runs, gather the files, and give them to `report`:

    bench/timeline.py record --metrics http://127.0.0.1:7101/metrics > db7.jsonl
    bench/timeline.py report --phase load=1700000000:1700000300 --phase peak=1700000400:1700000460 db*.jsonl
"""

import argparse
import gzip
import json
import os
import re
import statistics
import time
import urllib.request
from collections import Counter
from pathlib import Path

Sample = dict[str, float]

KEPT = re.compile(
    r"process_(cpu_seconds_total|resident_memory_bytes)|ledgerline_(wait_seconds_total|refusals_total|detours|"
    r"leader_changes_total|shards_led|log_written_bytes_total|engine_(disk|compaction_debt)_bytes|"
    r"request_duration_seconds_count)"
)
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
SECTOR = 512


def read_machine() -> Sample:
    ticks = Path("/proc/stat").read_text().split()[1:]
    sample = {state: int(count) / os.sysconf("SC_CLK_TCK") for state, count in zip(CPU_STATES, ticks, strict=False)}
    names, counts = (
        line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")
    )
    sample["packets"] = int(counts[names.index("OutSegs")])
    disks = [(disk / "stat").read_text().split() for disk in Path("/sys/block").iterdir() if (disk / "device").exists()]
    sample["read_bytes"] = sum(int(disk[2]) for disk in disks) * SECTOR
    sample["written_bytes"] = sum(int(disk[6]) for disk in disks) * SECTOR
    sample["disk_busy"] = max(int(disk[9]) for disk in disks) / 1000
    return sample


def read_node(url: str) -> Sample:
    try:
        with urllib.request.urlopen(url, timeout=2) as reply:
            lines = reply.read().decode().splitlines()
    except OSError:  # The node is down, which a run with faults expects.
        return {}
    pairs = (line.rsplit(" ", 1) for line in lines if KEPT.match(line))
    return {re.sub(r'ledgerline_|\w+="|"', "", name): round(float(value), 2) for name, value in pairs}


def record(url: str | None, interval: float) -> None:
    """Prints only what has changed, since hundreds of machines' files must be gathered."""
    last: Sample = {}
    while True:
        sample = {"time": round(time.time(), 1), **read_machine(), **(read_node(url) if url else {})}
        print(json.dumps({name: value for name, value in sample.items() if last.get(name) != value}), flush=True)
        last = sample
        time.sleep(interval - time.time() % interval)


def load(path: Path) -> list[Sample]:
    samples: list[Sample] = [{}]
    with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as lines:
        for line in lines:
            samples.append(samples[-1] | json.loads(line))
    return samples[1:]


def growth(samples: list[Sample]) -> Counter[str]:
    """Adds up the counters' steps. One that falls belongs to a node that has restarted."""
    grown: Counter[str] = Counter()
    for before, after in zip(samples, samples[1:], strict=False):
        grown.update({name: max(value - before.get(name, 0), 0) for name, value in after.items()})
    return grown


def finished_at(samples: list[Sample]) -> float:
    """A machine has done its part of a bulk phase when its Raft log has taken 99% of that phase's bytes."""
    logged = [sample.get("log_written_bytes_total", 0) for sample in samples]
    goal = logged[0] + 0.99 * (max(logged) - logged[0])
    return next(sample["time"] for sample, count in zip(samples, logged, strict=True) if count >= goal)


def describe(grown: Counter[str]) -> str:
    cpu, seconds = sum(grown[state] for state in CPU_STATES), grown["time"]
    busy = cpu - grown["idle"] - grown["iowait"] - grown["steal"]
    node = grown["process_cpu_seconds_total"]
    return (
        f"node {node / cpu:.0%}, other {(busy - node) / cpu:.0%}, stolen {grown['steal'] / cpu:.0%}, "
        f"awaiting the disk {grown['iowait'] / cpu:.0%}, idle {grown['idle'] / cpu:.0%}; "
        f"kernel {(grown['system'] + grown['softirq']) / cpu:.0%}; disk busy {grown['disk_busy'] / seconds:.0%}, "
        f"{grown['read_bytes'] / seconds / 1e6:.0f} MB/s read, {grown['written_bytes'] / seconds / 1e6:.0f} written, "
        f"{grown['log_written_bytes_total'] / seconds / 1e6:.1f} logged; {grown['packets'] / seconds:.0f} packets/s"
    )


def report(machines: dict[str, list[Sample]], phase: str) -> None:
    name, start, end = re.split("[=:]", phase)
    spans = {
        machine: [s for s in samples if int(start) <= s["time"] <= int(end)] for machine, samples in machines.items()
    }
    spans = {machine: span for machine, span in spans.items() if len(span) > 1}
    ends = {machine: finished_at(span) - int(start) for machine, span in spans.items()}
    deciles = statistics.quantiles(ends.values(), n=10, method="inclusive")
    half, most, last = deciles[4], deciles[8], max(ends.values())
    print(f"\n{name}: half of {len(spans)} machines done at {half:.0f} s, 90% at {most:.0f}, all at {last:.0f}")
    grown = {
        machine: growth([s for s in span if s["time"] <= int(start) + most + 1]) for machine, span in spans.items()
    }
    total: Counter[str] = sum(grown.values(), Counter())
    print(f"  up to the 90%: {describe(total)}; {total['process_cpu_seconds_total']:.0f} CPU seconds in the nodes")
    for family in ("wait_seconds_total", "refusals_total", "leader_changes_total"):
        causes = [
            f"{key.removeprefix(family)} {count:.0f}" for key, count in total.most_common() if key.startswith(family)
        ]
        print(f"  {family}: {'  '.join(causes[:7])}")
    for machine in sorted(ends, key=lambda each: -ends[each])[:3]:
        print(f"  last, at {ends[machine]:.0f} s: {machine}: {describe(growth(spans[machine]))}")
    for machine in sorted(grown, key=lambda each: grown[each]["idle"] + grown[each]["iowait"])[:3]:
        print(f"  busiest: {machine}: {describe(growth(spans[machine]))}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    recording = commands.add_parser("record", help="print this machine's counters until stopped")
    recording.add_argument("--metrics", help="the URL of its node's metrics")
    recording.add_argument("--interval", type=float, default=2, help="seconds between samples")
    reporting = commands.add_parser("report", help="sum up the machines' files, which may be gzipped")
    reporting.add_argument(
        "--phase", action="append", required=True, metavar="NAME=START:END", help="in seconds since 1970"
    )
    reporting.add_argument("files", nargs="+", type=Path)
    args = parser.parse_args()
    if args.command == "record":
        record(args.metrics, args.interval)
    else:
        machines = {path.name.partition(".")[0]: load(path) for path in args.files}
        for phase in args.phase:
            report(machines, phase)


if __name__ == "__main__":
    main()
