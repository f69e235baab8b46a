#!/usr/bin/env python3
"""Runs a benchmark while each of its nodes is stopped at random, as on hosts that other tenants share.

    bench/noisy.py ./ledgerline bench steady --nodes 12 --rate 4000 --duration 1m

Each node loses about a seventh of its time: a little always, and half in spells of a second or two.
The stops begin when the benchmark has loaded its data. journal/recovery/noisy-hosts.md has the results.
"""

import contextlib
import os
import random
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

# The mean seconds of a phase, of a run between two stops, and of a stop.
CALM, SPELL = (12, 0.4, 0.03), (1.5, 0.07, 0.07)
LONGEST_STOP = 0.5


def nodes_of(parent: int) -> list[int]:
    children = (
        int(pid) for task in Path(f"/proc/{parent}/task").iterdir() for pid in (task / "children").read_text().split()
    )
    return [pid for pid in children if Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")[1:2] == [b"node"]]


def disturb(pid: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        node = os.pidfd_open(pid)
        while True:
            for phase, run, stop in CALM, SPELL:
                end = time.monotonic() + random.expovariate(1 / phase)
                while time.monotonic() < end:
                    time.sleep(random.expovariate(1 / run))
                    signal.pidfd_send_signal(node, signal.SIGSTOP)
                    time.sleep(min(random.expovariate(1 / stop), LONGEST_STOP))
                    signal.pidfd_send_signal(node, signal.SIGCONT)


def main() -> int:
    bench = subprocess.Popen(sys.argv[1:], stderr=subprocess.PIPE, text=True)
    loaded = False
    for line in bench.stderr or ():
        sys.stderr.write(line)
        if not loaded and "loaded" in line:
            loaded = True
            for pid in nodes_of(bench.pid):
                threading.Thread(target=disturb, args=[pid]).start()
    return bench.wait()


if __name__ == "__main__":
    sys.exit(main())
