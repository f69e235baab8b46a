#!/usr/bin/env python3
"""One machine's step in a run of Quillmart on many. README.md has the steps in order."""

import argparse
import json
import os
import signal
import subprocess
import sys
import tarfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

ZONES = 3
# A machine's first node has the first two ports, its second the next two, and so on.
FIRST_PORT, ECHO_PORT, RESULTS_PORT = 7100, 7099, 7098
FOUNDERS = 3
CLIENTS = 64
STEPS = ["init", "start", "send", "starve", "inspect", "health", "bench", "floor", "wait", "merge", "pack"]
BILLION = "--accounts 60000000 --orders 940000000 --merchants 1000000 --seed 95"


def parse() -> argparse.Namespace:
    p = argparse.ArgumentParser(description=__doc__)
    p.add_argument("--program", required=True, help="the ledgerline command")
    p.add_argument("--servers", required=True, type=str.split, help="the hosts of all servers, with spaces between")
    p.add_argument("--generators", required=True, type=int, help="how many generators there are")
    p.add_argument(
        "--number", required=True, type=int, help="this machine's place among the servers or the generators, from 0"
    )
    p.add_argument("--store", required=True, type=Path, help="a directory for this machine's data")
    p.add_argument("--results", required=True, type=Path, help="a directory for what is to be collected")
    p.add_argument("--nodes", type=int, default=1, help="nodes on each server")
    p.add_argument("--listen", default="0.0.0.0", help="the address to listen on")
    p.add_argument("--size", type=str.split, default=BILLION, help="flags for every run of ledgerline bench")
    p.add_argument("step", choices=STEPS)
    p.add_argument("rest", nargs=argparse.REMAINDER, help="the step's own arguments")
    return p.parse_args()


def as_flags(settings: dict[str, object]) -> list[str]:
    return [f"--{name}={value}" for name, value in settings.items()]


class Machine:
    def __init__(self, options: argparse.Namespace) -> None:
        self.o = options
        self.logs = options.store / "logs"
        self.logs.mkdir(parents=True, exist_ok=True)

    def background(self, name: str, *command: object) -> None:
        with (self.logs / f"{name}.log").open("a") as log:
            process = subprocess.Popen(
                list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )
        (self.o.store / f"{name}.pid").write_text(str(process.pid))

    def pid(self, name: str) -> int:
        """Returns 0 unless the process that was started under a name still runs."""
        try:
            pid = int((self.o.store / f"{name}.pid").read_text())
            return pid if Path(f"/proc/{pid}/cmdline").read_bytes() else 0
        except (OSError, ValueError):
            return 0

    def note(self, text: str) -> None:
        print(text)
        with (self.logs / "events.log").open("a") as log:
            print(f"{time.time():.2f} {text}", file=log)

    def nodes(self) -> list[tuple[str, int]]:
        return [(f"node-{i}", FIRST_PORT + 2 * i) for i in range(self.o.nodes)]

    def founders(self) -> str:
        return ",".join(f"{host}:{FIRST_PORT}" for host in self.o.servers[:FOUNDERS])

    def page(self, port: int, path: str, timeout: float = 2) -> bytes:
        with urllib.request.urlopen(
            f"http://{self.o.servers[self.o.number]}:{port + 1}{path}", timeout=timeout
        ) as reply:
            return bytes(reply.read())

    def status(self) -> Any:
        command = [self.o.program, "status", "--json", "--shards", "--timeout", "20s", "--addr", self.founders()]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout or "{}")

    def init(self) -> None:
        """On the first server, once."""
        (self.o.store / "node-0").mkdir(exist_ok=True)
        subprocess.run([self.o.program, "init", self.o.store / "node-0"], check=True)

    def start(self, *flags: str) -> None:
        """Starts whatever is not running on a server, and times the nodes' way to serving their replicas."""
        o, host, began = self.o, self.o.servers[self.o.number], time.time()
        for name, port in self.nodes():
            if not self.pid(name):
                settings = {
                    "name": f"{host}-{port}",
                    "zone": f"zone-{o.number % ZONES}",
                    "dir": o.store / name,
                    "peers": self.founders(),
                    "listen": f"{o.listen}:{port}",
                    "http": f"{o.listen}:{port + 1}",
                    "advertise": f"{host}:{port}",
                    "advertise-http": f"{host}:{port + 1}",
                }
                self.background(name, o.program, "node", "--insecure", *as_flags(settings), *flags)
        if not self.pid("echo"):
            self.background("echo", o.program, "bench", "echo", "--listen", f"{o.listen}:{ECHO_PORT}")
        if not self.pid("timeline"):
            pages = [f"--metrics=http://{host}:{port + 1}/metrics" for _, port in self.nodes()]
            self.background("timeline", sys.executable, Path(__file__).parents[1] / "timeline.py", "record", *pages)
        for name, port in self.nodes():
            while self.pid(name) or time.time() < began + 1:
                try:
                    if b"ledgerline_engine_disk_bytes" in self.page(port, "/metrics"):
                        break
                except OSError:
                    pass
                time.sleep(0.05)
            else:
                sys.exit((self.logs / f"{name}.log").read_text()[-500:])
        self.note(f"started in {time.time() - began:.1f} s")

    def send(self, name: str, at: str = "0") -> None:
        """Sends TERM, KILL or STOP to the nodes, perhaps at some time, and waits for the end that it causes."""
        time.sleep(max(float(at) - time.time(), 0))
        began = time.time()
        for pid in filter(None, (self.pid(node) for node, _ in self.nodes())):
            os.kill(pid, signal.Signals["SIG" + name])
        while name in ("TERM", "KILL") and any(self.pid(node) for node, _ in self.nodes()):
            time.sleep(0.02)
        self.note(f"{name} took {time.time() - began:.1f} s")

    def starve(self, percent: str, seconds: str) -> None:
        """Takes some percent of the nodes' time away in spells of tens of milliseconds, as a crowded host does."""
        period, end = 0.05, time.time() + float(seconds)
        pids = list(filter(None, (self.pid(node) for node, _ in self.nodes())))
        self.note(f"starved by {percent}% for {seconds} s")
        while time.time() < end:
            for what, share in (signal.SIGSTOP, float(percent)), (signal.SIGCONT, 100 - float(percent)):
                for pid in pids:
                    os.kill(pid, what)
                time.sleep(period * share / 100)

    def inspect(self, name: str, seconds: str = "0") -> None:
        """Keeps the nodes' metrics, and perhaps a CPU profile of some seconds."""
        for node, port in self.nodes():
            (self.logs / f"{name}-{node}.metrics").write_bytes(self.page(port, "/metrics", 10))
            if int(seconds):
                (self.logs / f"{name}-{node}.pprof").write_bytes(
                    self.page(port, f"/debug/pprof/profile?seconds={seconds}", int(seconds) + 20)
                )

    def health(self) -> None:
        """Sums up the status. The top merchant has its index's largest shard, but not just after an election."""
        status = self.status()
        names = {node["id"]: node["name"] for node in status.get("nodes", [])}
        shards, up = status.get("shards", []), sum(node["up"] for node in status.get("nodes", []))
        print(
            f"at {time.time():.0f}: {up} of {len(names)} nodes are up,",
            f"{sum(not s.get('leader') for s in shards)} of {len(shards)} shards lack a leader, and",
            f"{sum(s['healthy_replicas'] < len(s['nodes']) for s in shards)} a replica;",
            json.dumps(status.get("traffic")),
        )
        print(json.dumps(status.get("problems", [])[:3])[:600])
        if listings := [s for s in shards if s.get("index") == "open_by_merchant"]:
            top = max(listings, key=lambda s: s["bytes"])
            leader, members = names.get(top.get("leader")), map(names.get, top["nodes"])
            print(f"the top merchant's shard {top['id']} is led by {leader}, among", *members)

    def bench(self, name: str, scenario: str, *own: str) -> None:
        """Starts this generator's part of a scenario. Its log and its result get the name."""
        o = self.o
        clients = max(CLIENTS // o.generators, 1)
        flags = as_flags({"addr": self.founders(), "part": f"{o.number + 1}/{o.generators}", "clients": clients})
        if scenario != "load":
            flags += ["--loaded", *as_flags({"state": o.store / "state", "json": self.logs / f"{name}.json"})]
        if not self.pid("results"):
            self.background(
                "results",
                sys.executable,
                "-m",
                "http.server",
                "--bind",
                o.listen,
                "--directory",
                self.logs,
                RESULTS_PORT,
            )
        self.note(f"{name} begins")
        self.background(name, o.program, "bench", scenario, *o.size, *flags, *own)

    def floor(self, *lost: str) -> None:
        """Prints the value for --floor, without the hosts that are gone."""
        print(",".join(f"{host}:{ECHO_PORT}" for host in self.o.servers if host not in lost))

    def wait(self, name: str, seconds: str = "500", lines: str = "1") -> None:
        """Waits for a scenario to end, and prints the end of its log."""
        end, log = time.time() + float(seconds), self.logs / f"{name}.log"
        while self.pid(name) and time.time() < end:
            time.sleep(0.2)
        if not self.pid(name):
            self.note(f"{name} ended at {log.stat().st_mtime:.0f}")
        print(*log.read_text().splitlines()[-int(lines) :], sep="\n")

    def merge(self, name: str, *generators: str) -> None:
        """Downloads the parts' large results and joins them, which gives the audit's verdict."""

        def download(host: str) -> str:
            return urllib.request.urlretrieve(
                f"http://{host}:{RESULTS_PORT}/{name}.json", self.o.store / f"{name}-{host}.json"
            )[0]

        with ThreadPoolExecutor(4) as pool:
            parts = list(pool.map(download, generators))
        self.background(
            name, self.o.program, "bench", "merge", "--seconds", "--json", self.logs / f"{name}-all.json", *parts
        )

    def pack(self) -> None:
        """Puts the logs, the timeline and the joined results into one archive, in the place of the last."""
        self.o.results.mkdir(parents=True, exist_ok=True)
        with tarfile.open(self.o.results / "logs.tar.xz", "w:xz", preset=2) as archive:
            for path in self.logs.iterdir():
                if path.suffix != ".json" or path.stem.endswith("-all"):
                    archive.add(path, path.name)
        print((self.o.results / "logs.tar.xz").stat().st_size)


if __name__ == "__main__":
    arguments = parse()
    getattr(Machine(arguments), arguments.step)(*arguments.rest)
