# Bug 53: a slow rebuild started again for ever, and its test held only by its seed

**How it showed.** `slow_rebuild_never_ends`: a node behind a link of 1 MB/s never got a shard that was written at 4 MB/s, and `status` did not say why.
And `TestARebuildThatIsTooSlowDoesNotFillTheDisk`, which allows a leader twice its shard, failed on 4 seeds of 12.

**Cause.** Each byte copied earned two bytes of catch-up log, so a leader could hold three times its shard. When the room ran out the copy started again, under the same load.

**Fix.** A byte of a base shard earns three quarters of a byte, so the leader holds 1.75 times the shard at most, on any seed. A copy that has run out of room is named in `status`,
and its next try is paced (`snapshot/pace.go`): clients' writes to that shard get `overloaded` whenever the log is full. After the snapshot, writes get half of what the follower drains, so it gains on them.
Refusing was chosen over delaying, since a refused write holds no memory and has a known outcome.

A slow node must not stop a shard that has a majority without it. So pacing ends if the follower dies, stalls for 3 s, or leaves the writes under a sixteenth of the rate that they had in the failed try. It then rests for two minutes, as it does after a success.
A new term starts afresh. An index shard takes no writes from clients and cannot pace, so it keeps the old room, and gets only the line in `status`. The copy is not placed elsewhere: three nodes have no other place, and `status` advises the drain.

**Tests.** `TestARebuildThatWritesOutrunEndsAllTheSame`, `TestALeaderNeverStoresItsShardTwiceForARebuild` and `TestAHopelessRebuildStopsHoldingWritesUp`. The old test is unchanged.

**Cost.** While a copy is paced its shard takes writes at half to three quarters of the copy's speed. A base shard that is written at between 0.75 and 2 times that speed now needs a second, paced try, which resumes the first.
Reports have a new field, in format 3.

**Since then.** A copy under about an eighth of the write rate may still never end, and `status` says so. It was silent about one whose chunks time out while its node is up, and now names that too (`TestACopyThatGetsNoAnswersIsReported`).

**Why the rest stays.** A follower that takes a snapshot at an eighth of the write rate would take the log no faster, and fall off it again at once. Only a lasting cut of the shard's writes to that follower's speed would keep it, and a minority may not do that to a majority.
Much the same holds for an index shard, whose copy ends unless it is written at over twice the copy's speed. [A try](tries-at-sectors-copies-and-memory.md) bore that out for a table. `TestARebuildEndsHoweverSlowItsLinkIs` is an expected failure.
