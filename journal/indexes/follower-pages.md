# Pages on a follower, and the parts of an index shard

## The problem

An index shard was one package of 3,008 lines. Its ingest, its scans and its scatter-gather each embedded the leader, which embedded
the replicated state, so any of them could change anything. Only a leader could make a page, and nothing said what a page needed of it.

It needs four things, which are now `query.Entries`: a wait for tokens, a scan that says which rows are trusted, a lag, and a hint of
when to coalesce. The state can be changed only through `state.Machine`, which no other part is given.

A follower can offer the scan at once: it trusts no row, so each is checked at its base shard (P4). Tokens (P3) and lag (P5) are harder.
A barrier brings it up to the leader's *log*, but a leader makes a change visible up to a tick before it logs it. It logs a checkpoint
that moved without a mutation only every 5 to 10 s. And the proofs of being current, which lag counts from, are never logged.

## The options

Only the last was built. The others were ruled out by argument, and have no numbers.

| Option | Why not |
|---|---|
| The barrier alone, and wait for the checkpoint to reach the token | A token whose write did not touch this shard waits for seconds, and the lag stays unknown. |
| Followers fetch from the sources themselves | Three times the fetches, which are already the main cost of an idle cluster. |
| Log the time of each proof | It compares the clocks of two machines, and makes idle shards write. |
| The leader sends its lag with each barrier | That is the lag of what is visible, which the follower lacks. It also puts indexes into `replication`. |
| **A flush, then the barrier** | Chosen. |

The follower sends its leader the query's tokens. The leader waits for them, notes its lag, proposes all that is visible, and answers
when that is applied. After a barrier the follower has it too, and its lag is at most the leader's plus the time since it asked.
A flush serves all pages of the next 100 ms whose tokens the follower's checkpoints have reached, so those pay only for the barrier.
Verification uses the same flush and barrier, where it used to log an empty command.

A lookup needs none of this: in a unique index only what is logged is visible, so a miss on a follower is the leader's code behind the follower's barrier.

## What it costs

A follower's page costs more than a leader's: one or two round trips to the leader, and a read of every row. So a follower serves it
only if the caller asks for any replica. Its latency has not been measured, and its reads do not count towards a value's relays.

The split costs the leader no more CPU or memory. Allocations for one operation on the scripted stage, which include the stage's own:

| | Page of 50 | Login | Open and close | Sign-up |
|---|---|---|---|---|
| Before | 123 | 91 | 232 | 149 |
| After | 122 | 90 | 232 | 147 |

`bench steady` ran on 3 nodes at 4,000 operations a second for 15 s, on a busy machine. Taking turns, the old code used 514, 531, 464 and 505 µs
of CPU for an operation, and the new 472, 511, 390 and 437. But the new code's tails were worse in most of those runs (login p99 4.6 to 10.8 ms, against
4.4 to 7.1). So we ran the two at the same time, to give both the same noise:

| | CPU for an operation, µs | Login p99, ms | List p99, ms | Write p99, ms |
|---|---|---|---|---|
| Before | 550, 475, 566, 522 | 4.2, 7.3, 2.3, 6.3 | 3.6, 7.2, 1.9, 5.7 | 9.8, 16.5, 7.2, 13.4 |
| After | 550, 473, 529, 519 | 3.7, 7.9, 2.3, 7.0 | 3.5, 7.3, 2.0, 6.6 | 12.3, 20.2, 7.6, 15.2 |

Writes' p99 is still higher in all four. We know of no cause, and it should be measured again on a quiet machine.

## What holds it, and a wrong guess

`followers_test.go` among the scenarios, and three planted bugs: `follower-lacks-unlogged`, `follower-trusts-rows` and
`follower-misses-without-barrier`. The simulation found them at seeds 3, 27 and 5.

We asserted that a chunk has no entry newer than its LSN. It passed 250 schedules, and is false: a chunk is read in slices
of 128 records, its LSN is that of the first, and the simulation's chunks have at most 100. Reading the base shard's code found that.

## Deleted

No real client could ever ask for a follower's page, and two ways to share a much-read value were one too many. We kept [relays](hot-values.md), and removed this in 607bb21; dd4d2c1 is the last commit that has it.
We did not time the two against each other, since a count decides it. A follower trusts no row, so its page of 50 makes about 46 reads at base shards, and asks its leader for a barrier too.
A relay makes one call to the leader for all the queries of a window. What is lost is help for a value whose queries all differ. Reads by key on followers went with it,
and [hiding a change](invalidation.md) could not have been done with them.
