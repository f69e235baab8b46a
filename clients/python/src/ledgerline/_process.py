"""What a forked child must not inherit."""

import os
from collections.abc import Callable
from typing import Generic, TypeVar

T = TypeVar("T")

# A process id can be reused by a descendant, and a fork made in C runs no hooks.
# So a process is known by both its id and the forks that led to it.
_forks = 0


def _count_fork() -> None:
    global _forks
    _forks += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_count_fork)


class PerProcess(Generic[T]):
    """Holds a value that each process makes for itself.

    A socket that two processes read gives each the other's replies, and a lock
    that another thread held at the fork is never released in the child. This
    class takes no lock for that reason: each of its steps on the dict is atomic.
    """

    def __init__(self, make: Callable[[], T], discard: Callable[[T], None] = lambda _: None) -> None:
        self._make, self._discard = make, discard
        self._values: dict[tuple[int, int], T] = {}

    def get(self) -> T:
        process = os.getpid(), _forks
        if process not in self._values:
            self._values.setdefault(process, self._make())
            for ancestor in self._values.copy().keys() - {process}:
                inherited = self._values.pop(ancestor, None)
                if inherited is not None:
                    self._discard(inherited)
        return self._values[process]
