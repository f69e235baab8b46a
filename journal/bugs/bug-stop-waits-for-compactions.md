# A node waited for compactions as it stopped, and again as it started

**Found by** us, [on machines](../cluster/peak-on-a-billion.md#longer-cycles-and-commit-intervals). Two of 24 nodes with 12 GB took 14 and 28 s to restart, and wrote about 60 MB a second on one core meanwhile.

| Cause | Fix |
|---|---|
| Pebble's `Open` begins a compaction if one is due, and later waits for all that run, before it looks for obsolete files. One of level 0 may have gigabytes to write, on one core. | Our scheduler grants none until the engine is open. |
| Pebble's `Close` waits for those that are under way. | Their next write fails as cancelled, and Pebble deletes what they have written. |
| The last flush had one writer, since a node that stops under load still counted its clients. It may have over 600 MB. | It hurries, on all cores, as [a node without clients does](../storage/sorted-tables.md). |

**We first found only the last two.** We had read `Open`, and seen no wait for a compaction, since that is within the scan for obsolete files. On [the billion](../cluster/billion-again.md#the-harder-questions) stops then took 0.6 s,
but six starts of 74 took 15 to 46 s, and one had not ended after 145. The slowest of the six read and wrote 50 MB a second while we watched, as a compaction does.
Our fix of the stop had even made that more likely, for an abandoned compaction is due at the next start, as one is after a crash.

**Tests.** `TestOpeningDoesNotWaitForACompactionThatIsDue`, `TestClosingDoesNotWaitForACompactionToEnd` and `TestTheLastFlushOfABusyNodeHasSeveralWriters` failed before. The start has not been timed on machines since.

**Cost.** The compaction is done again, beside the node's first requests. A flush that had begun before the stop still ends on its one core.
