# Work that can be done in bulk, or on the side

**The problem.** Nine nodes on 32 cores took about 165 µs for an operation at 100,000 a second, and 540 at 12,000. The goals were 120, and PostgreSQL's 300.
The profile is flat, and most of it waits for memory. A Raft entry holds about two commands, and each entry visits the cold state of three replicas: the library, its driver and the frames are a quarter of the CPU.
So we looked for visits to leave out.

**The measure.** On our own busy machine, two equal builds differed by more than any of these changes. The figures below are from a quiet one of 32 cores, which ran three clusters side by side, each on ten CPUs, with the builds taking turns:

```
ledgerline bench sweep --nodes 3 --share-cpus --rates 4000,28000 --duration 5s --warmup 2s --clients 21 --accounts 20000 --orders 60000 --merchants 3000 \
  --account-shards 10 --order-shards 90 --email-shards 5 --merchant-shards 21 --audit=false -- --memory 5GiB --cores 3
```

A node is then as busy as one of nine at 12,000 and at 84,000. The machine was slow in the first three runs, which are marked *.

| µs for an operation | At 4,000 | At 28,000 | |
|---|--:|--:|---|
| ccda2fe | 420*, 390, 408, 433, 407 | 142*, 122, 126, 126, 123 | |
| **Notices in bulk, and owners kept in step** (c9cd09b, 92c9653) | 378*, 373, 392, 421, 397 | 139*, 115, 120, 120, 118 | Kept. Each row below adds to this one. |
| **Groups at the same times on all nodes** (821b919) | 338, 311, 357, 361 | 115, 118, 119, 123 | Kept. |
| And a leader's own sync waits 0.4 ms for its peers' entries | 331, 342, 381, 345 | 113, 118, 119, 115 | Dropped: a create's median rose by 0.25 ms. |
| Huge pages for the program's code and the runtime's tables | 414*, 371, 381, 410 | 137*, 121, 117, 120 | Dropped. |
| An index logs its changes every 200 ms, not 50 | 404, 411, 433, 412 | 116, 122, 122, 118 | Dropped. It is probably dearer because the node no longer counts as busy. |
| The loop takes turns of up to 3 ms itself | 367, 399, 392, 394 | 116, 118, 119, 116 | Dropped. |

Those that lost are in 472feb2, behind switches. [A few short runs on nine nodes](../bench/results/packets.md#bulk-work) are with the other runs.

## Followers apply in bulk

A follower applied each entry when the next one told it of the commit. On a shard with a few writes in each tick, a heartbeat followed nearly every write, only to tell that.
Now a busy node's leaders repeat an old commit index for 250 ms, or for 24 KB of commands (`replica/notice.go`). The follower's code is unchanged, and to Raft the news is merely late.
The Raft library and its driver went from 20.6% of a profile to 15.9% (one run each, on the busy machine).

**What it costs a failover:** a new leader has up to 24 KB, or some 70 commands, left to apply for each shard. At about 2 µs a command, that is 3 ms for the 20 shards that a node inherits, beside an election of over 100.
We worked that out, and did not measure it. The planted bug is `notice-of-uncommitted`.

Short-lived rows gain nothing more by this. Those that live for under a second already cancelled out in a space's pending writes.

## A copyset shares its syncs

Each node released its group by its own clock, so a node synced three times in an interval: for itself, and for each peer. Now all go by the wall clock.
Only the light load gains, since at a heavy one the disk is always syncing. Our nodes shared one clock. On real machines it needs clocks within a few tenths of a millisecond, and without them it is as it was.

## A hot key

With `update_account` in the benchmark we found what group commit had cost. A key has one commit at a time, so it had at most one in each interval, or 500 a second.
At 20,000 updates a second the most active of 100,000 accounts gets about that many, and its writes queued until they timed out. Now a write that others wait behind does not wait for the group (db9e333).
With 300 accounts and 6,000 updates a second on three nodes, the p99 went from 2,408 ms to 34 (one run each, on the busy machine, where b829bca had 2,605).

**It is not enough when the CPUs are full.** An update then takes twice as long as b829bca's, probably since it keeps its key's latch until the index has acknowledged its invalidation. The busiest account falls behind where b829bca's did not
([the runs](../bench/results/packets.md#bulk-work)). Letting a key's next write commit during that round trip should cure it, but needs the model of [invalidation](invalidation.md) first.

## The owners of unique values

A change made a unique index forget its value, so an account's first login always read the engine: 4 to 7% of a node's CPU. Now a cached value follows its changes, and the leader has just cached the value of every claim.
That left 1.2 to 2.3%, mostly for emails that nobody has. It helps only as far as the cache holds the accounts.

## Zeros for the log

Until its first gigabyte, the [Raft log](raft-log.md) padded its file by 1 MB within a sync. At 90,000 a second on a new virtual machine that was 5.4% of the CPU, which comes to about 9 ms each time, since the host must supply every page.
Now the next segment's file is filled on the side (41e6a86). The CPU is the same, but no write waits for it. We did not time this change alone.
`TestAgainstModel` fails the disk and the power with such files, too.

## What the new features cost

Conditions, expiry, resharding and timelines came after 9fffcf1. `BenchmarkWrite` ran three times in turn, with 100,000 writes:

| | CPU, µs: 9fffcf1 | 62f5e2c | Allocations | Bytes allocated | Bytes logged and stored |
|---|--:|--:|--:|--:|---|
| A create | 27, 26, 29 | 24, 33, 29 | 59; 59 | 6,280; 6,540 | the same |
| An update of an indexed field | 61, 61, 56 | 54, 58, 61 | 57; 57 | 8,050; 8,450 | the same |

Larger messages make 4 to 5% more garbage, and we could see no more than that. In a node's profile, the timelines on commits and frames are about 0.3%.

## Not built

| | At most, by the profile |
|---|---|
| Followers that append without the Raft library, and tell it in bulk | 5%, for a second copy of Raft's rules |
| The library's previous version, whose messages hold no pointers | 3%. It makes 5 of an operation's 14 KB of garbage. |
| Results packed into fewer keys | Under 2%. The change log and the applied index already have one key for each 24 KB. |
| Cheaper ticks and refreshes | Nine nearly idle nodes used 1.4 cores of the busy machine, which is about a quarter of their cost at 12,000 a second. Ticks and refreshes are about a quarter of that, and wake-ups, frames and syncs the rest. |

**Wrong guesses.** That misses in the TLB for 34 MB of code and constants would matter as they had for the heap. And that fewer entries must be cheaper: a node just under the threshold of group commit costs more than one just over it.
