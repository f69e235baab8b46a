#!/usr/bin/env python3
"""Runs one cluster and one load with a program from build.py, and saves their counts for counts.py.

It needs an empty /dev/shm and a network of its own, as README.md shows.
"""

import argparse
import json
import mmap
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

PROBES, CLUSTER = Path("/dev/shm/probes"), Path("/dev/shm/cluster")


class SlowClock:
    """The table that testdata/runtime.go reads."""

    def __init__(self, path: Path, factor: int) -> None:
        path.write_bytes(bytes(4096))
        with path.open("r+b") as file:
            self.table = memoryview(mmap.mmap(file.fileno(), 4096)).cast("q")
        real = time.monotonic_ns()
        self.table[2] = time.time_ns() - real
        self.begin_period(real, real, factor)

    def begin_period(self, real: int, slow: int, factor: int) -> None:
        self.period, at = (real, slow, factor), 3 * (self.table[0] + 1)
        self.table[at], self.table[at + 1], self.table[at + 2] = self.period
        self.table[0] += 1
        time.sleep(max(real - time.monotonic_ns(), 0) / 1e9)
        self.table[1] = factor

    def slow_time(self, real: int) -> int:
        return self.period[1] + (real - self.period[0]) // self.period[2]

    def slow_down(self, factor: int) -> None:
        real = time.monotonic_ns() + 50_000_000  # Nobody has read a later time yet, so none goes back.
        self.begin_period(real, self.slow_time(real), factor)

    def now(self) -> float:
        return (self.table[2] + self.slow_time(time.monotonic_ns())) / 1e9

    def sleep(self, seconds: float) -> None:
        time.sleep(seconds * self.period[2])


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("results", type=Path, help="a directory that does not exist yet")
    for name, default, meaning in [
        ("nodes", 3, "in three zones"),
        ("lanes", 1, "for each node"),
        ("memory", "256MiB", "for each node"),
        ("rate", 200_000, "operations a second, by the slow clock"),
        ("slow", 20, "how many times slower the clock is under load"),
        ("slow-setup", 2, "and until then"),
        ("seconds", 2, "to measure"),
        ("warmup", 3, "seconds before that"),
        ("clients", 64, "each with its own connections"),
        ("orders", 100_000, "to load"),
        ("accounts", 20_000, "to load"),
        ("sync-us", 500, "how long a sync takes"),
        ("lane-load", 0.0, "what shards are told of their lanes' load, which starts relays"),
        ("node-flags", "", "for ledgerline node"),
        ("shop-flags", "", "for both the load and the run, such as --merchants"),
        ("bench-flags", "", "for the run, such as --mix"),
    ]:
        parser.add_argument("--" + name, type=type(default), default=default, help=meaning)
    parser.add_argument("--by-status", action="store_true", help="add that index, with both of its values spread")
    parser.add_argument("--power-cut", action="store_true", help="reboot every machine a second after measuring begins")
    return parser.parse_args()


def start_cluster(args: argparse.Namespace) -> subprocess.Popen[bytes]:
    command = f"dev --nodes {args.nodes} --zones 3 --share-cpus --dir {CLUSTER} -- --no-auto-reshard"
    command += f" --lanes {args.lanes} --cores {args.lanes + 2} --memory {args.memory} {args.node_flags}"
    with (args.results / "dev.log").open("w") as log:
        cluster = subprocess.Popen([args.program, *command.split()], stdout=log, stderr=log)
    while not (CLUSTER / "cluster.json").exists():
        time.sleep(0.2)
        if cluster.poll() is not None:
            sys.exit((args.results / "dev.log").read_text())
    return cluster


def connections() -> int:
    """Counts the pairs of established sockets."""
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    return int(values[names.index("CurrEstab")]) // 2


def cut_power(dev: subprocess.Popen[bytes]) -> None:
    """Kills every node, removes what the machines' memory knew of their disks, and starts the nodes again."""
    nodes = json.loads((CLUSTER / "cluster.json").read_text())["nodes"]
    for node in nodes:
        os.kill(node["pid"], signal.SIGKILL)
    dev.kill()
    time.sleep(2)  # Their ports and locks are freed.
    shutil.rmtree(f"/dev/shm/ledgerline-{os.getuid()}", ignore_errors=True)
    for node in nodes:
        with Path(node["log"]).open("a") as log:
            subprocess.Popen(node["argv"], stdout=log, stderr=log)  # It ends with the namespace.


def measure(args: argparse.Namespace, clock: SlowClock, cluster: subprocess.Popen[bytes]) -> int:
    """Loads the data and runs the mix. Returns the most connections that were open."""
    addresses = ",".join(node["grpc"] for node in json.loads((CLUSTER / "cluster.json").read_text())["nodes"][:3])

    def start(command: str, name: str = "") -> subprocess.Popen[bytes]:
        with (args.results / "commands.log").open("a") as log:
            words = [args.program, *command.split(), "--addr", addresses]
            return subprocess.Popen(words, env=os.environ | {"PROBE_NAME": name}, stdout=log, stderr=log)

    shop = f"--seed 7 --orders {args.orders} --accounts {args.accounts} --audit=false {args.shop_flags}"
    commands = [f"bench load --clients 1 --restore-load {shop}"]
    if args.by_status:
        commands.append("index create orders by_status --partition status --sort created_at --shards 32")
        commands += [f"index spread orders by_status status={value} --width 32" for value in ("open", "closed")]
    for command in commands:
        if start(command).wait() != 0:
            sys.exit((args.results / "commands.log").read_text())
    clock.sleep(3 + (0.7 - clock.now()) % 1)  # The generator starts at a whole second, and slow ones are long.
    clock.slow_down(args.slow)
    begin = int(clock.now() + 0.1) + 1 + args.warmup + (2 if args.slow < 5 else 0)
    generator = start(
        f"bench steady {shop} --loaded --unchanged --rate {args.rate} --clients {args.clients} --start-at {begin}"
        f" --duration {args.seconds}s --warmup {args.warmup}s --json {args.results}/bench.json {args.bench_flags}",
        name="generator",
    )
    if args.power_cut:
        clock.sleep(begin + 1 - clock.now())
        cut_power(cluster)
    most = 0
    while generator.poll() is None:
        time.sleep(0.5)
        most = max(most, connections())
    return most


def main(args: argparse.Namespace) -> None:
    PROBES.mkdir()
    args.results.mkdir(parents=True)
    os.environ.update(PROBE_DIR=str(PROBES), PROBE_SYNC_US=str(args.sync_us), PROBE_LANE_LOAD=str(args.lane_load))
    os.environ["PROBE_POWER_CUT"] = "1" if args.power_cut else ""
    clock = SlowClock(PROBES / "clock", args.slow_setup)
    cluster = start_cluster(args)
    try:
        settings = vars(args) | {"connections": measure(args, clock, cluster)}
        (args.results / "run.json").write_text(json.dumps(settings, default=str))
    finally:
        shutil.copytree(PROBES, args.results, dirs_exist_ok=True)
        shutil.copytree(CLUSTER / "logs", args.results / "logs")
        cluster.kill()


if __name__ == "__main__":
    main(parse_arguments())
