# When to commit

**The problem.** At 12,000 operations a second the slowest write's p99 was 10 to 11 ms, where PostgreSQL's is 4, and a sync takes 0.4. We suspected the zeros with which a young log is padded, the limit of two entries in flight, and group commit.

**The trace.** 4189c6f times each stage, and has each idea behind a switch. Nine nodes of two cores and one lane, on 32 cores, one run of 4 s each.
Nine of its fourteen trials were disturbed, since the machine's host kept our CPUs waiting. These are the others. Times are the median and p99, in ms.

| At 12,000 a second | Waiting for the group | A sync | Proposal to commit | Slowest write's p99 | Syncs a second | µs | At 30,000: write; µs | At 100,000 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Unchanged (twice) | 0.9; 3.0 | 0.4; 1.1 to 1.3 | 0.7; 1.8 | 9.9, 10.2 | 1,037, 1,106 | 365, 355 | 15.5; 204 | 42; 91 |
| The log padded in advance, and six entries in flight | 0.9; 3.1 | 0.4; 1.0 | 0.8; 1.8 | 10.2 | 1,063 | 355 | 14.6; 203 | 38; 91 |
| No disk (`/dev/shm`) | 0.9; 3.0 | 0 | 0.3; 1.0 | 7.8 | 1,076 | 279 | 10.8; 172 | 22; 86 |
| Aligned groups every **4** ms, a syncer that lingers, and no wait after a claim | 1.7; 4.1 | 0.5; 1.4 | 1.1; 2.3 | 10.1 | 422 | 274 | 16.0; 177 | 44; 90 |

With no group commit at all, in a trial that was only a little disturbed, the three rates had 8.2 ms and 434 µs, 16.6 and 235, and refusals and 96.

So at low rates the time went in waiting for groups. A sign-up waits twice, and its second wait is nearly always long, since its claim was committed just after a group. The disk and the limit on entries mattered little, which was our wrong guess.

## What we built

- **Groups go by the wall clock,** as in 40ab17a, so a copyset's nodes and all their lanes propose at once.
- **The syncer lingers** for 150 µs after a group's submission, for the other lanes' entries and the peers'. A leader's own sync is done long before its followers answer, so that costs it nothing.
- **A claim and the commit after it are hurried,** as are a transaction's steps. Each costs its own frames and syncs, so a lane does that only while it has under one for each interval.

Three nodes of seven CPUs on 32 cores, with 400,000 records and 5 s at each rate, three times in turn. The host kept our CPUs waiting in the first run before.

| Operations a second | Before (9a7635c): slowest write's p99, ms | After (5f3dc49) | Before: µs | After |
|--:|--:|--:|--:|--:|
| 12,000 | 12.4, 10.9, 11.8 | 7.3, 9.9, 9.5 | 443, 411, 393 | 399, 409, 392 |
| 30,000 | 12.3, 10.9, 10.6 | 7.6, 7.8, 7.5 | 256, 247, 233 | 237, 246, 240 |
| 100,000 | 42, 27, 28 | 32, 32, 24 | 122, 121, 117 | 119, 121, 118 |
| 150,000 | 330, 590, 444 | 46, 151, 51 | 92, 93, 88 | 91, 92, 91 |

The last row mostly shows how late the generator was. The syncs that alignment saves about pay for the hurried commits.
We cannot say what each of the three gains alone: the trials that were to show that are among the spoiled ones.

**What is left.** We aimed at 6 ms at 12,000 a second. Without a disk, a third of that cluster had 4.9, so we suspect a few slow syncs, which on one machine stall every node at once. We did not trace that.
Above 100,000 few commits are hurried, and the loops' own queues set the tail.

## The write itself

A program in C made 1,200 synced writes of 8 KB, twice, on ext4 in a virtual machine whose disk others were using. Their traffic set every p99, at 2 to 8 ms.

| | CPU, µs | Median, µs |
|---|--:|--:|
| **Buffered, padded by 1 MB at a time** | 100, 72 | 337, 305 |
| Buffered, zeroed in advance | 98, 67 | 300, 333 |
| `O_DIRECT`, padded | 71, 66 | 330, 345 |
| `O_DIRECT` with `O_DSYNC`, zeroed in advance | 80, 66 | 286, 316 |
| `O_DIRECT` after `fallocate` | 130, 102 | 392, 591 |
| Buffered, appending | 182, 143 | 520, 790 |

That repeats [sync-cost](../storage/sync-cost.md): no way is clearly cheaper than ours, and the gain is in syncing less often. For the same reason a node keeps one log, and not one for each lane.

## The padding did matter

With three large nodes, order writes had a p99 of 9 to 11 ms in *every* second at 12,000 to 30,000 a second, and of 19 at 60,000. But at 125,000, later in the same sweep, they had 9. By then the log had old segments to use again.
Until then it padded its file by a megabyte at a time, and recorded the new size with a second sync. All three nodes do that at about the same moment, several times a second.

A script made a synced write of 16 KB each millisecond, for 2.5 s, on a disk that others were using. Times are in ms, and each row is one run.

| | Median | p90 | p99 | A write that pads |
|---|--:|--:|--:|--:|
| Padding by 1 MB | 0.56 | 2.3 | 15 | 4.0 |
| By 128 KB | 0.40 | 0.9 | 1.5 | 1.0 |
| An old file | 0.48 | 0.8 | 2.2 | |
| **An old file, while another is filled in steps of 256 KB** | 0.43 | 0.7 | 1.1 | |
| The same, in steps of 1 MB; of 8 MB | 0.39; 0.37 | 0.6; 0.6 | 1.6; 1.2 | |

So a goroutine now fills the next segment's file ahead of the syncer (`raftlog/ahead.go`), and the first segment is padded by 256 KB.
We ran that alone against the same code without it, in turn on 32 cores, for 4 s at each rate. The host withheld 5 to 18% of the CPU, so these show a direction and no more.

| Slowest write's p99, ms | At 12,000 a second | At 30,000 | At 100,000 |
|---|--:|--:|--:|
| Without | 22, 251, 12 | 21, 85, 47 | 47, 110, 24 |
| With (e42e09ae) | 9.6, 32, 7.9 | 22, 20, 9.6 | 26, 26, refused, with the generator 0.7 s late |

## Spreading the tick did not

A lane's tick takes 1.5 to 2 ms in every 50, and only lookups interrupt it. So we expected it to be the p99 of each step of a write. 1c4fa56b ticks eight replicas in a turn, and switches that on and off every 2 s.
On 32 cores the median second's p99 of a sign-up was 11.8 ms without it and 11.7 with it at 20,000 a second, though the padding may have hidden a gain. At 130,000 it was 31 and 43 without, and 34 and 30 with. We left it out.

## Groups that clock themselves

At a light load a write waited 0.9 ms for its group, and about as long for its commit. Now a lane proposes its next group as soon as its last has been applied, and the fixed times are only a limit.
[The runs](../storage/one-sync.md#what-it-gave) took 0.8 ms off a create's median and about 0.5 off its p99, for 2 to 12% more CPU. Sign-ups were hurried already, and gained nothing.

With slow syncs it gained 0.3 ms of the median and nothing of the tail. With about 1 ms between nodes, the two changes together left the writes' p99 as it was, and raised the lookups' from 3.1, 3.7 and 3.4 ms to 3.8, 3.8 and 3.9.
The proxy that made the delay had more packets to carry, which may be why. So a lane keeps to the fixed times while most of its commits take longer than the interval.
It does so too while its loop works for over 55% of the time. An earlier trial at 100,000 operations a second had a write p99 of 8.8 to 13 ms with such groups, and 7.1 to 8.4 without, though other switches differed too.
