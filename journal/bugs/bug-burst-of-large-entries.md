# A burst of large entries outruns a healthy index (partly open)

**How it showed.** 48 keys each updated a record of 390 KB that ten indexes include, on three nodes of 256 MiB that shared eight cores. With no fault the lag reached 1.9 and 2.8 s in two runs, and said so. Under one key it reached 1.0 s.

**Cause.** [Bug 55's](bug-55-large-entries.md) bound of 4 MB counted an entry only once it had committed, so a burst was all let in. And it was for each index shard, though those share their nodes.

**Fix.** A base shard counts the large entries of all its indexes together, from the moment that it lets them in (`countLarge` in `base/large.go`). One write is always let in, however large.
That load then reached 0.7 and 1.0 s.

**Tests.** `TestABurstOfLargeEntriesIsCountedBeforeItCommits` and `TestTheLargeEntriesOfAllIndexesCountTogether`.

**Cost.** About an eighth fewer of those writes were taken. More than ten writes at once with entries of 400 KB get `overloaded` from one base shard.
Writes that wait for a dead unique index count too, so 4 MB of their entries keep the shard's other large entries out meanwhile.

## A slow index

**How it showed.** The bound was in bytes, so an index shard that got 3 MB a second reached 2.8 s. A reading of `large.go` and `pressure.go` by someone who had not written them then gave more cases, each as a scenario.

| Case | Before | Test |
|---|---|---|
| A burst at one base shard, or at each of three | 2.8 s, and over 5 s | `TestABurstOfLargeEntriesKeepsASlowIndexWithinTwoSeconds`, `TestBurstsAtSeveralShardsKeepASlowIndexWithinTwoSeconds` |
| A steady excess of large writes | 2.6 s. At twice the rate, a third of the small writes were refused | `TestLargeEntriesThatAnIndexCannotTakeLeaveRoomForSmallOnes` |
| A new leader held nothing back until its index had fetched | Over 5 s | `TestANewLeaderHoldsLargeEntriesBackBeforeItsIndexHasFetched` |
| Another index of the table had to read past the large entries, and could not slow them | Over 2 s, and growing | `TestTheLargeEntriesOfOneIndexDoNotLeaveAnotherBehind` |
| A write for ten indexes needed all of the 4 MB, which a stream of others never left | Always refused | `TestTheLargestWriteGetsInBesideAStreamOfSmallerOnes` |

No account leaked on a change of leader, a drop, a dead index or a refusal (`TestNothingStaysCountedOfLargeEntriesThatCameToNothing`).

**Fix.** A large write that has its intents waits its turn, and commits only if each of its index shards can take all that it has yet to log in one fetch. So each fetch ends the lag, whatever the index's speed.
An index shard's sources share a window of 3 MB. A new leader waits for its index shards as if it had just heard them, and one is given longer for the bytes that are on their way (`TestAnIndexIsNotTakenForDeadWhileItsEntriesAreOnTheirWay`).
A fetch passes up to 4 MB of others' large entries, and while one cannot reach the end of the log all large writes are held back, for up to 4 s.
`TestLargeEntriesTakeTheirTurnsInOrder` and `TestAWriteThatGetsNoTurnIsRefusedAndLeavesNothing` hold the wait itself. With every entry counted as large, 300 schedules broke none of P1 to P6, and two failed for a write that was held or refused.

**Cost.** On three nodes that shared four busy cores, in two runs each, writes of 390 KB for four indexes fell by 11 and 25%. Those for one index, and writes of 16 KB, changed by less than the runs differed.
A large write may wait for a second, with its claims, before it is `overloaded`. A dead index shard holds large writes up for 1.6 s at most, where it was 0.7 s, and for 0.7 s after each change of their leader.

## What is left

Each base shard lets one write through, since none knows what the others send. So an index shard must take one entry from each of its sources in about a second: 3 MB for eight shards and the largest records.
To do better, the index shard would have to hand out the turns. A write for several indexes would then hold a turn at one while it waited at another, and each would cost a round trip. A trial did so for entries of 64 KiB or more, and asked only a write's first index shard. That gave one turn at first, and more while turns ended within 0.4 s.
The lag fell from over 5 s to 2.3 s, and we did not find out why it fell no further. A second large write also had to wait where it now succeeds at once, which broke two scenarios. So the trial was dropped.
`TestAnIndexThatCannotTakeOneEntryFromEachShardStaysWithinTwoSeconds` is the expected failure.

A second trial needed no messages. The base shards took turns by the clock, a second each, for entries of 64 KiB or more. The lag still
reached 4.5 s, and 21 scenarios failed. It was dropped too.
