"""One client under threads, forks and interrupts, drawn at random: each reply must reach the caller that asked."""

import functools
import json
import os
import random
import signal
import threading
import traceback
import unittest
import warnings
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import ledgerline

ADDRESSES = [node["http"] for node in json.loads(Path(os.environ["LEDGERLINE_CLUSTER_JSON"]).read_text())["nodes"]]
SEED = int(os.environ.get("LEDGERLINE_SEED", random.randrange(1 << 32)))
KEYS = 32
CHILD_SECONDS = 60


class Interrupt(BaseException):
    """Stands for KeyboardInterrupt, which would end the test run."""


class SharingTest(unittest.TestCase):
    def setUp(self) -> None:
        self.enterContext(warnings.catch_warnings())
        warnings.simplefilter("ignore")  # Forking with threads is the point, and an interrupt may orphan a socket.
        db = self.enterContext(ledgerline.Client(ADDRESSES, timeout=15))
        self.session = db.session()
        self.table = self.session.table(self._testMethodName)
        self.table.create(["id"], shards=2)
        self.addCleanup(self.table.drop)
        for key in range(KEYS):
            self.table.put({"id": key})

    def call(self, rng: random.Random) -> None:
        key, caller = rng.randrange(KEYS), os.urandom(8).hex()
        with suppress(ledgerline.Overloaded):
            if rng.random() < 0.7:
                self.assertEqual(self.table.get({"id": key}).record["id"], key, f"seed {SEED}")
            else:
                written = self.table.update({"id": key}, {"by": caller})
                self.assertEqual(written.record, {"id": key, "by": caller}, f"seed {SEED}")

    def work(self, seed: int, depth: int) -> None:
        """Makes calls, and now and then forks a child that does the same."""
        rng, children = random.Random(seed), []
        for _ in range(30):
            if depth > 0 and rng.random() < 0.1:
                child_seed = rng.getrandbits(32)
                children.append(fork(functools.partial(self.work, child_seed, depth - 1)))
            self.call(rng)
        self.assertEqual([os.waitpid(pid, 0)[1] for pid in children], [0] * len(children), f"seed {SEED}")

    def test_threads_and_forks_get_their_own_replies(self) -> None:
        stop, failures = threading.Event(), list[Exception]()

        def keep_busy(rng: random.Random) -> None:
            try:
                while not stop.is_set():
                    self.call(rng)
                    self.session.add(self.session.token)  # So that some forks find its lock held.
            except Exception as failure:
                failures.append(failure)

        threads = [threading.Thread(target=keep_busy, args=(random.Random(SEED + n),)) for n in (1, 2)]
        for thread in threads:
            thread.start()
        try:
            for n in range(3):
                self.work(SEED - n, depth=2)
        finally:
            stop.set()
            for thread in threads:
                thread.join()
        self.assertEqual(failures, [])

    def test_a_child_is_not_held_by_a_lock_of_its_parent(self) -> None:
        with self.session._lock.get():
            child = fork(lambda: self.table.put({"id": 0}))
        self.assertEqual(os.waitpid(child, 0)[1], 0)

    def test_an_interrupted_call_leaves_its_reply_to_nobody(self) -> None:
        def interrupt(*_: object) -> None:
            raise Interrupt

        self.addCleanup(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, interrupt))
        rng = random.Random(SEED)
        for _ in range(200):
            with suppress(Interrupt):
                try:
                    signal.setitimer(signal.ITIMER_REAL, rng.uniform(1e-5, 1e-3))
                    self.call(rng)
                finally:
                    signal.setitimer(signal.ITIMER_REAL, 0)
            self.call(rng)


def fork(run: Callable[[], object]) -> int:
    """Returns the id of a child that exits with 0 if run returns in time."""
    pid = os.fork()
    if pid:
        return pid
    try:
        signal.alarm(CHILD_SECONDS)
        random.seed(0)  # As a worker may. Request ids must differ all the same.
        run()
    except BaseException:
        traceback.print_exc()
        os._exit(1)
    os._exit(0)
