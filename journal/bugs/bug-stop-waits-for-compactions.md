# A node that stopped waited for its compactions

**Found by** us, [on machines](../cluster/peak-on-a-billion.md#longer-cycles-and-commit-intervals). Two of 24 nodes with 12 GB took 14 and 28 s to restart, and wrote about 60 MB a second on one core meanwhile.

**We suspected the start,** and a replay or a flush in it. Nothing there writes so much. It was the stop. We know that from the code and the tests below, since no profile of those two was kept.

| Cause | Fix |
|---|---|
| Pebble's `Close` waits for the compactions that are under way. One of level 0 may have gigabytes to write, on one core. | Their next write fails as cancelled, and Pebble deletes what they have written. |
| The last flush had one writer, since a node that stops under load still counted its clients. It may have over 600 MB. | It hurries, on all cores, as [a node without clients does](../storage/sorted-tables.md). |

**Tests.** `TestClosingDoesNotWaitForACompactionToEnd` and `TestTheLastFlushOfABusyNodeHasSeveralWriters` failed before. [The billion](../cluster/billion-again.md) has the times on machines.

**Cost.** The next start does that compaction again, as it does after a crash. A flush that had begun before the stop still ends on its one core.
