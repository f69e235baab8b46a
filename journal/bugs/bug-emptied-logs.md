# A rotation of `*.log` on all machines stopped the cluster for good

**Who found it.** A tester, in [the fix for deleted segments](bug-deleted-segment.md), which had caused it. Version 0.2.0 served on, with writes that were not durable.

**How it showed.** After logrotate's `copytruncate` on three nodes no shard elected a leader again. Only `extract` got the writes.

**Cause.** A node that found a segment emptied flushed its engine and started again. That threw away the last copy of its votes and of its unapplied entries,
which was in its memory. Every replica was then damaged, and none could vouch for another.

**Fix.** Between the end of the run and the next start, `Store.Rewrite` writes each log's cached entries and its summary to a new segment. A replica releases only entries
that it has applied, and the engine's flush covers those. The next start finds a gap with a summary of every log after it, which recovery already knew how to pass.
The new segment's name is not among those that the rotation has listed.

| Other ways | Why not |
|---|---|
| Compact the log at once, and serve on | Not built. Nothing may be confirmed until the engine is flushed, so it needs a new state in the syncer and the replicas' help. The restart has both for nothing. |
| Drop the older segments too | Not built. Those that are still whole spare a follower a snapshot, and the usual compaction drops the damaged ones after a minute. |
| Name the segments otherwise | It changes the format, and `*` matches any name. |

**A hole in that fix.** Logrotate closes the file, which tells the node at once. A file that is emptied by its path is found only by the check every 5 s. A tester stopped all nodes in order within that time,
and the cluster was down for good in four runs of five. A stop now checks the files once more (`TestNodesThatAreStoppedJustAfterTheirLogsWereEmptiedGoOn` failed before).

The same tester ran the real logrotate, which was still going through the segments when the nodes started again. A start took that for a failed disk, and the process ended, in five runs of six. Nothing was lost.
Such a run now ends in order too, and a segment that shrinks while it is read is a gap (`TestALogThatLosesAFileDuringTheStartEndsTheRunInOrder` and `TestASegmentThatIsEmptiedWhileItIsReadIsAGap` failed before).

**Cost.** One more check at a stop. With all three logs emptied by their paths under load, the next write took 4.9 and 5.0 s on a busy machine.
A follower that is behind may need a snapshot. A rotation that takes its time over the files can restart a node more than once.

**Not covered.** A rotation while the nodes are stopped, a crash between the emptying and the end of the flush, and entries that a start has read from the log and not yet applied. All count as damage, as before.
`TestNodesGoOnAfterTheirLogsWereEmptiedWhileTheyWereStopped` is the expected failure for the first. An orderly stop could leave what `Store.Rewrite` saves under a name that no rotation matches.
We did not build that: a start that adopted such a file from an earlier stop would forget votes and entries in silence.

**Tests.** `TestNodesGoOnAfterAllTheirLogsAreEmptied`, on real processes under load and with a power cut afterwards, failed before. `TestARewrittenLogHasAllThatItsStateLacks` covers the log alone.
