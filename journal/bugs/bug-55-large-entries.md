# Bug 55: large entries outran a healthy index

**How it showed.** With no fault, 100 large writes a second took an index 16 s behind, and then off the change log. None was slowed (`large_entries_outrun_a_healthy_index`).

**Cause.** A shard that was behind fetched 1 MB, and then waited for its tick to log it. It judged its backlog by the mutations in its queue, and there were few: the rest waited at the source.

**Fix.** A shard logs at once what leaves it no room to fetch, and counts a source that has just said that it has more as a backlog. That alone left ten indexes 10 s behind, since a busy shard takes
itself for stalled and reports nothing. So the source measures too (`base/large.go`). It follows each entry of 8 KB or more until the index shard's checkpoint has passed it, which that tells at once.
The oldest one's age is the backlog of further large entries, and at 4 MB all are refused. An index shard that is silent, or has logged nothing for 2 s is not waited for.
With 10 indexes of 400 KB, or 31 of 120 KB, the lag stayed under 1.6 s on a busy machine. 31 of 400 KB are beyond the bound of bug 17.

**Tests.** `TestLargeEntriesAreHeldBackBeforeTheirIndexLagsByTwoSeconds`, `TestAnIndexCatchesUpWithoutWaitingForTicks`, `TestAWriterIsChargedForLargeEntriesUntilALiveIndexHasLoggedThem` and `TestADeadIndexShardHoldsNoLargeEntriesBack`.

**Cost.** A fetch for each batch with a large entry. Writes with large entries are refused while a live index shard catches up after an outage, and for up to 2 s when its log stops.

**Tried again** with 48 writers, on a machine whose load of 90 to 200 left each node a fraction of a core. The lag reached 0.8 s with 30 indexes of 7.8 KB, 1.2 s with 30 of 120 KB, and 1.9 s with 10 of 390 KB, or 2.2 s under 48 keys.
At loads of 190 to 490 the last two reached 2.2 to 4.3 s. The lag was reported. No quiet machine was to be had. On a quieter one that showed [another bug](bug-burst-of-large-entries.md).
