# An index shard that may have forgotten

**The problem.** A unique index answers "nobody has this" from its own state, and the restart rule makes up for only one old disk. An attack from outside found two ways past that.
After `give-up`, a last copy that was behind granted 100 of 100 emails that were taken. And after a restore, a shard went by what it had until its first fetch.
In both the table was intact, so the right answer was there to be had. This was settled by argument and tests. Its cost in time was not measured.

## After reboots

| Option | Verdict |
|---|---|
| Catch up with every source after each election | One dead source would stop every sign-up after any failover. |
| Rebuild after all machines have rebooted | A power cut would cost hours. |
| Catch up when *all* replicas have rebooted | Two old disks and a third that was behind forget just as much. |
| A flag in the answers of the restart rule | It would have to outlive elections and further restarts, so it must be logged anyway. |
| **Log the crash vector while the shard is sound, and doubt once two incarnations differ from it** (chosen) | The vector already changes with each reboot, by a random number that no backup has. Any leader can tell from its state, and a rolling reboot raises no doubt. |

**Catching up is not enough.** A write may hold a claim that the shard has forgotten, and commit after the fetch. So each source first waits until the attempts that had sent the shard
an intent are applied. Claims that come meanwhile are refused and not held, or each side would wait for the other. Clients try again.
We considered having the sources send their open claims again, but two may have asked for one value, and neither need know yet which was granted.

**What it costs.** One logged command in each unique shard for each reboot. After a power cut, one more call to each source, and then a fetch. While any source is down,
such a shard takes no new value and lets a login with an unknown email time out. Logins that find their record go on, by reading it at its base shard.

## After `give-up`

Catching up would be right if those that were given up were dead, but they may only be cut off, and granting. So a leader whose voters are mostly given up logs that its shard is lost before it serves.
It needs no copy of the catalog for that. The other shards of the build refuse once they see the catalog's mark.

The rebuild then never began on a lone survivor: new shards needed most of the known nodes, and were filled up with absent ones. The catalog now records that a node is given up,
until it is heard again, and counts it for neither. Such a shard has fewer replicas, and gets the rest when there are nodes for them.

## Tests

The checker cannot judge a history that has lost writes. So the simulation's disasters run a simpler contest (`contest.go`), in which no account is ever changed.

| Planted bug | First seed that caught it |
|---|--:|
| `last-copy-of-index-answers` | 6 |
| `restored-index-grants` | 14 |
| `restored-index-denies` | 39 |
| `forgotten-claim-commits` | 54 |

**Where we were wrong.** The first and the last went uncaught for minutes, by faults of the schedules. The last copy was brought up to date before it heard of the give-up,
and the rival's grant was held back as long as the forgotten one. The first bug removes three guards at once, since they overlap.

## An ordinary index

An ordinary index has no such doubt, since it gets its entries back by fetching. But two things did not come back, and a scenario for each failed at its first run.

**A spread.** Only the first bucket had it. After a restore that bucket answered alone, with 7 of 26 rows and a healthy lag, for ever.

| Option | Verdict |
|---|---|
| Doubt, as above, and ask every source for its spreads | A source's leader has them only in memory, so they would have to be logged there anyway. One dead source would then stop every page after a power cut. |
| Keep spreads in the catalog | Spreading would wait for the catalog, and a restored node's view is as old as its shard. |
| Read every shard of the index while in doubt | The doubt could never end. |
| **The first change that uses a spread sends it back to the first bucket** (chosen) | No wait and no new state. Tokens and lag cover it as they cover entries, and if the change log is trimmed the index is rebuilt as before. It costs one mutation for each value, source and term. |

**A leave mark.** A source knew the index leader by its term. A restored shard elects in that term again, and so got a lease while a write rested on the mark that it had lost.
The same assumption had a second fault, which nobody had listed: a shard whose term had gone *back* was taken for deposed, and got no lease until its term had caught up or the source had a new leader.

| Option | Verdict |
|---|---|
| Doubt, and wait for the sources' open attempts | It mends the first fault only, and no row would be trusted while any one source is down. |
| Start a new era of terms after reboots | The shard does not know how far its lost terms went. |
| **Know a leader by a random id** (chosen) | Ids have no order, but none is needed. An acknowledgement follows a barrier, so its leader is no older than any heard of before the mark was sent. If another was heard of since, the source marks again. |

That costs seven bytes in each fetch, and one more round trip for the marks that are under way when a source first hears of a leader. Neither was measured.
`model/lease.pml` holds without the order of terms in 4.6 million states, and still breaks without each of its ten rules.

**Our wrong guess** was that a deposed leader stays deposed. The new schedules refuted it within 13 seeds. If the two that elected its successor are set back, they confirm the old leader again, which still has
its leases and none of its successor's marks. A source that is revived so would likewise know nothing of its successor's leases. So any leader now steps down once two replicas have begun new incarnations
with no round confirmed in between. Reboots that come one at a time cost no election.

**The other way round,** a source that is set back uses LSNs again, and an index leader that has the lost changes keeps its lease until its next fetch. It took a new close's invalidation for
one whose change it had, and placed no mark. That was found by reading, and a scenario showed it. An invalidation now names its timeline too (`forgetChanges`).

**What needed nothing.** An invalidation follows its commit, so any lease that a restored shard gets comes with the change. A refresh is sent only after a direct fetch of the same term,
and an aggregator keeps nothing. These were argued, and the schedules below run with both.

The schedules cut one replica of a first bucket off, let the others elect and spread or take marks, and then set those back (`forgetSpread` and `forgetMarks`, judged by `listing.go`).
The reused term went uncaught through three drafts of them. A restored replica forces a new term on each of its shards, so a source keeps its write under way only if none of its own machines is restored.

| Planted bug | First seed that caught it |
|---|--:|
| `restored-index-forgets-spread` | 60 |
| `restored-index-reuses-term` | 30 |
| `leader-outlives-forgotten-term` | 9 |
| `invalidation-of-lost-timeline` | 89 |
