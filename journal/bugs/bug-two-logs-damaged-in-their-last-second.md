# Two logs that are damaged in their last second stop their shards (open)

**Who found it.** The test of the core. 0.1.0 does the same.

**How it showed.** All three nodes were killed. One frame was spoiled on each of two, about 30 and 20 puts before the end, and the
third was sound. In both runs all gets were still unavailable after 45 s, also those of an idle table, and `status` advised
`give-up --accept-data-loss`. It passed with one damaged node, or with a quiet second before the kill.

**Cause,** by reading. A log is summarized once a second. Without a summary behind the gap, a node cannot tell which replicas have
lost something, so it doubts them all. Two such nodes leave no majority.

**Fix.** None was tried, since it was found too late. The wait is safe, and to end it would let doubtful disks go on.

A second reading found no rule of recovery that would do. Each gap may hide the same entry of an idle shard, which those two had committed while the third lagged.
The log would have to say more: each frame could name the replicas that the frames before it had touched.

**Test.** `TestTwoLogsThatAreDamagedInTheirLastSecondMendThemselves` is the expected failure. It also demands that the same damage
mends itself after a quiet spell. Of six crashes 200 ms apart, four stopped the shard. The two that did not were a second apart,
which fits the cause.

**A third reading,** still without a trial. Naming the replicas of the frame before clears only the idle ones. A busy replica that the lost frame touched stays in doubt
until a summary follows, since the frame may have had its vote, its meta or its last entry. And one bad sector takes several small frames. So each frame would need a short summary
(term, vote, last entry, a checksum of the meta) of every log that the last few kilobytes have touched, in a new kind of record. That is a cost on every write, for two rare faults at once.
Summaries of only the touched logs, every few milliseconds, would narrow the second but not close it.

**Two trials,** in the test's scene at ten moments of the crash. The table counts the runs in which a shard stayed down.

| Trial | Damage 50 and 150 ms before the crash | 5 and 15 ms before |
|---|--:|--:|
| None | 9 | 4 |
| Each batch also summarizes the logs that the batch before had touched | 6 | 1 |
| All logs are summarized at each tick, and not once a second | 0 | 5 |

The first fails since a log that no later batch touches still has no summary behind the gap. The second only narrows the window, and under this light load wrote a third more log.
Neither was kept: each costs every busy node something, for two independent faults within one second, and neither closes it.
