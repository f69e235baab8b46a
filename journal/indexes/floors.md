# Leasing only a busy value's head

Floors were in version 0.2.0, and have since been [deleted](#deleted).

**The problem.** Each close warns the index shard, which answers after a barrier. On 24 nodes that was 0.41 packets an operation, and over a third of all rounds. At the top merchant's
leader it was a third of the messages. But a page reads 50 rows of thousands, and most closes are far below those.

| Option | Verdict |
|---|---|
| Tell the floors in every fetch, and rely on them once all older leases have run out | The first trial. It is wrong with [extensions](lease-extensions.md), since a lease no longer runs out by time: a deposed leader's late fetch could bring floors while its successor's lease stands. |
| **Answer a warning with the floor** | Chosen. The answer has passed a barrier, so a floor is a mark on a range, and all the rules for marks carry over. It needs no timer, and no message of its own. |
| Ask for no lease while nobody reads | It helps only unread indexes, and each end of a lease changes the catalog. |

**A wrong guess.** We had the floor name its leader, and the source compare that. The model holds without it, so it went.

**Where the floor lies.** Scanning for it twice a second would have cost about what it saves. The top-N cache has the last 128 entries of each value that is read, so the floor is its 120th, at no cost.
A value that is much written and not read is put into the cache once.

**Taking it back.** The first trial's floors only rose, so a worker that reads a merchant's oldest orders would have checked every row for good. Now a value whose other end is cached gets none,
and a shard whose deep rows are read retracts them all by taking a new id.

**What it costs.** A page below the head of a busy value checks its rows, until that has happened often enough. Such a row cannot be shown while its source is stalled.

`model/floor.pml` breaks without any one of its six rules. Four planted bugs are caught, one by seed 13 of the simulation and three by scenarios.

**A bug that we made.** A spread value's total waits until its entries have settled, and that looked only at marks and leases. We had kept floors out of indexes that keep totals, and missed that
every spread value's count settles too. So an order that was closed below a floor and opened again was counted in two buckets, in about 30% of a tester's tries on real processes. Settling now catches up with every source that has a floor.

**What it gave,** by [slowed clocks](../speed/slow-clocks.md), one run each on 24 nodes at 200,000 a second. Invalidations also began to share lookups' rounds between these runs, and the second had six times the orders, so the two gains are not apart.

| | Before | After |
|---|--:|--:|
| Invalidations for each operation | 0.21 | 0.14 |
| Invalidations a second at the top merchant | 4,784 | 775 |
| Rounds for each operation | 0.58 | 0.51 |
| Packets for each operation | 5.25 | 5.00 |
| The top merchant's lane, priced | 47% | 38% |

With `by_status`, spread and unread, marks are 0.044 for each operation where closes are 0.22, and packets 5.31: 6% more than without it.

## Deleted

Floors caused three bugs: the wrong total above, [pages without their backfilled rows](../bugs/bug-build-under-writes-hides-older-rows.md), and
[a small page that failed beside a stalled shard](../bugs/bug-old-floor-stops-a-small-page.md). They began only at 100 mutations a second, which few fault runs reach.
Their gain rests on the one run above, in which something else changed too.

| Option | Verdict |
|---|---|
| Keep no head during a build, and retract a floor once its value has shrunk | It mends the known bugs, and adds two rules to the six. |
| **Delete them** | Chosen. Every removal is marked, and a page needs its source only for marked rows. |

**What that costs** was not measured again. By the table above it is at most 5% more packets, and 9 points of the top merchant's lane at 200,000 operations a second.

**A mixed cluster** needs no gate.
- *An old index leader and a new source.* The leader offers floors, and distrusts the rows below them. The source ignores the offer and marks everything, which is always allowed. When the leader retracts them it takes a new id, and
  the source treats that as any new leader.
- *A new index leader and an old source.* The source may hold the floors of an earlier leader. It forgets them when it hears of the new one's id, and grants that no lease until the writes which relied on them are decided.
  Those are the rules of any failover, and the deleted model allowed a leader that never gives a floor.

`TestASourceMarksEveryCloseThoughAnOlderLeaderOffersAFloor` and `TestAnIndexLeaderOffersNoFloor` hold this program to its two halves. The six scenarios, the model and the five planted bugs of floors went with the code.

We also ran the main job on three real nodes at 2,000 operations a second with four merchants, which is enough for 0.2.0 to give floors. Nodes were restarted six times, to and fro between 0.2.0 and this program, so that
index leaders of each kind had sources of each. None of 160,000 answers was wrong, no call failed, and the audit passed. That was one run, and no counter showed the floors.
