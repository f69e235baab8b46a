#!/usr/bin/env python3
"""Times how far a standby is behind under the main job, and how soon it takes writes once the first cluster is killed.

    bench/standby.py bin/ledgerline --rate 50000 --seconds 60

Both clusters, the generator and the two commands that follow run on this machine, each on its own share of the CPUs.
The backup goes through SeaweedFS if `weed` is on the path, and otherwise through a folder.
"""

import argparse
import contextlib
import http.client
import json
import os
import pathlib
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from typing import Any

EAST, WEST, S3 = 7100, 7200, 7300
PROBE_PAUSE = 0.02


def call(port: int, method: str, path: str, body: dict[str, Any] | None = None) -> dict[str, Any]:
    """Returns an empty reply if nothing listens."""
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=30)) as connection:
        try:
            connection.request(method, path, json.dumps(body), {"Content-Type": "application/json"})
            return dict(json.loads(connection.getresponse().read()))
        except (OSError, ValueError):
            return {}


def spread(name: str, values: list[float]) -> str:
    values = sorted(values)
    p50, p99 = values[len(values) // 2], values[len(values) * 99 // 100]
    return f"{name}: p50 {p50:.0f}, p99 {p99:.0f}, max {values[-1]:.0f} ms, of {len(values)}"


def cpu_seconds(pids: list[int]) -> float:
    fields = [pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(f[11]) + int(f[12]) for f in fields) / os.sysconf("SC_CLK_TCK")


class Run:
    def __init__(self, binary: str, folder: pathlib.Path, stack: contextlib.ExitStack) -> None:
        self.binary, self.folder, self.stack = binary, folder, stack
        cpus = sorted(os.sched_getaffinity(0))
        share = len(cpus) // 4
        names = ["east", "west", "load", "follow"]
        self.cpus = {name: cpus[i * share : (i + 1) * share] if share > 2 else cpus for i, name in enumerate(names)}
        self.env = os.environ | {
            "AWS_ACCESS_KEY_ID": "key",
            "AWS_SECRET_ACCESS_KEY": "secret",
            "AWS_EC2_METADATA_DISABLED": "true",
        }

    def start(self, where: str, log: str, *argv: str) -> subprocess.Popen[bytes]:
        with open(self.folder / log, "wb") as out:
            pinned = ["taskset", "-c", ",".join(map(str, self.cpus[where])), *argv]
            process = subprocess.Popen(pinned, stdout=out, stderr=out, env=self.env, cwd=self.folder)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process

    def until(self, process: subprocess.Popen[bytes], log: str, text: str) -> subprocess.Popen[bytes]:
        while text not in (self.folder / log).read_text():
            if process.poll() is not None:
                raise SystemExit((self.folder / log).read_text())
            time.sleep(0.1)
        return process

    def cluster(self, name: str, port: int) -> list[int]:
        self.start(name, f"{name}.log", self.binary, "dev", "--dir", name, "--port", str(port))
        while not (self.folder / name / "cluster.json").exists():
            time.sleep(0.1)
        return [node["pid"] for node in json.loads((self.folder / name / "cluster.json").read_text())["nodes"]]

    def place(self) -> str:
        if not shutil.which("weed"):
            return str(self.folder / "backup")
        (self.folder / "weed").mkdir()
        identity = {
            "name": "bench",
            "actions": ["Admin", "Read", "Write", "List"],
            "credentials": [{"accessKey": "key", "secretKey": "secret"}],
        }
        (self.folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
        ports = [f"-{service}.port={S3 + i}" for i, service in enumerate(["s3", "master", "volume", "filer"])]
        flags = "-dir=weed -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none"
        flags += " -master.volumeSizeLimitMB=1024 -volume.max=32"
        self.start(
            "follow",
            "weed.log",
            "weed",
            "server",
            *flags.split(),
            "-s3",
            "-s3.config=s3.json",
            "-s3.port.iceberg=0",
            *ports,
        )
        shell = ["weed", "shell", f"-master=127.0.0.1:{S3 + 1}"]
        while (
            b"backups"
            not in subprocess.run(
                shell, input=b"s3.bucket.create -name backups\ns3.bucket.list\n", capture_output=True, check=False
            ).stdout
        ):
            time.sleep(1)
        return f"s3://backups/east?region=local&endpoint=http://127.0.0.1:{S3}"


def probe(going: subprocess.Popen[bytes]) -> None:
    """Writes the time to the first cluster, and reads it on the standby, so that the lag is measured from outside."""

    def write() -> None:
        while going.poll() is None:
            call(EAST + 1, "POST", "/v1/tables/probe/put", {"record": {"id": 1, "at": time.time()}})
            time.sleep(PROBE_PAUSE)

    writer = threading.Thread(target=write)
    writer.start()
    seen, gets, pages = [], [], []
    while going.poll() is None:
        if record := (reply := call(WEST + 1, "POST", "/v1/tables/probe/get", {"key": {"id": 1}})).get("record"):
            seen.append(1000 * (time.time() - record["at"]))
            gets.append(reply["lag_ms"])
            page = call(
                WEST + 1,
                "POST",
                "/v1/tables/orders/indexes/open_by_merchant/query",
                {"match": {"merchant_id": 1}, "limit": 1},
            )
            pages.append(page.get("lag_ms") or float("inf"))
        time.sleep(PROBE_PAUSE)
    writer.join()
    print(
        spread("age of the standby's record", seen),
        spread("lag_ms of gets", gets),
        spread("lag_ms of pages", pages),
        sep="\n",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=os.path.abspath)
    parser.add_argument("--rate", default="50000")
    parser.add_argument("--seconds", default="60")
    args, sizes = parser.parse_known_args()  # The others are for `ledgerline bench`.
    with contextlib.ExitStack() as stack:
        run = Run(args.binary, pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory())), stack)
        east, west, place = run.cluster("east", EAST), run.cluster("west", WEST), run.place()
        at_east, at_west = f"--addr=127.0.0.1:{EAST}", f"--addr=127.0.0.1:{WEST}"
        bench = [args.binary, "bench", "steady", at_east, f"--seed={int(time.time())}", "--audit=false", *sizes]
        run.start("load", "load.log", *bench, "--restore-load", "--rate=100", "--duration=1s", "--warmup=0s").wait()
        call(EAST + 1, "PUT", "/v1/tables/probe", {"key": ["id"], "shards": 1})
        backup = run.until(
            run.start("follow", "backup.log", args.binary, "backup", at_east, "--to", place, "--follow"),
            "backup.log",
            "Following",
        )
        began = time.time()
        follower = run.until(
            run.start("follow", "follow.log", args.binary, "restore", at_west, "--from", place, "--follow"),
            "follow.log",
            "Following",
        )
        print(f"through {place.partition(':')[0]}; the standby served after {time.time() - began:.1f} s")
        parts = {"first cluster": east, "standby": west, "backup": [backup.pid], "follower": [follower.pid]}
        before, began = {name: cpu_seconds(pids) for name, pids in parts.items()}, time.time()
        probe(
            run.start(
                "load",
                "load.log",
                *bench,
                "--loaded",
                f"--rate={args.rate}",
                f"--duration={args.seconds}s",
                "--json=result.json",
            )
        )
        print(
            "cores:",
            ", ".join(
                f"{name} {(cpu_seconds(pids) - before[name]) / (time.time() - began):.2f}"
                for name, pids in parts.items()
            ),
        )
        result = json.loads((run.folder / "result.json").read_text())
        print(
            f"rate {result['rate']:.0f}, wrong answers {result['wrong_answers']}, p99:",
            {op: result["ops"][op]["p99_ms"] for op in ["login", "list", "create"]},
        )

        loading = run.start(
            "load", "load.log", *bench, "--loaded", f"--rate={args.rate}", "--duration=60s", "--warmup=0s"
        )
        written = cpu_seconds([follower.pid])
        while cpu_seconds([follower.pid]) < written + 1 and loading.poll() is None:  # The load has got through by then.
            time.sleep(0.1)
        for pid in [*east, backup.pid, follower.pid]:
            os.kill(pid, signal.SIGKILL)
        began = time.time()
        if run.start("follow", "promote.log", args.binary, "promote", at_west).wait() != 0:
            raise SystemExit((run.folder / "promote.log").read_text())
        reply = call(WEST + 1, "POST", "/v1/tables/probe/put", {"record": {"id": 1}})
        print(f"the first write, {time.time() - began:.2f} s after promote began: {reply.get('error', 'taken')}")
        for log in ["backup.log", "follow.log"]:
            print(
                *[line[:200] for line in (run.folder / log).read_text().splitlines() if line.startswith("ledgerline:")][
                    :3
                ],
                sep="\n",
            )


if __name__ == "__main__":
    main()
