# A close commits first

**The problem.** On 27 machines a page's p99 was about twice a login's, though both are one round trip. A close marked its entry, then committed, and
every page that met the mark meanwhile read the row at its base shard. We counted those reads (`index_base_reads`): 6 to 10 for every hundred lookups.
Half of the lookups are pages, so an eighth or a fifth of those took a second round trip, which is far more than the hundredth that makes a p99.

## The options

| | Packets between the two shards | Rounds for a close | Pages that read a base shard |
|---|---|---|---|
| Mark, then commit | mark, answer, change | two | while the commit is under way |
| The same, and the change waits for company | mark, answer | two | for up to 50 ms longer. Built (`TRIAL_LAZY_REMOVALS`), not timed |
| Mark beside the commit | mark, answer, change | one | as in the first row. Not built |
| **Commit, then invalidate** | change and mark, answer | two | almost none |

Marking beside the commit would speed up closes, but do nothing for pages, and those are what matters. It would also need all that the last row needs: the commit can come first, and must then be hidden.

The first and the last ran in turn on 27 four-core machines at 100,000 operations a second, once on each of two sets ([every run](../results/packets.md)). The switch `TRIAL_MARK_FIRST` is in f184374.

| | Reads at base shards, per lookup | Packets an operation | Login p99, ms | Page p99, ms |
|---|--:|--:|--:|--:|
| First set: mark first | 0.056 | 12.4 | 9.6 | 12.9 |
| Invalidate, in the next run | 0.003 | 11.2 | 11.4 | 9.9 |
| Second set: mark first | 0.098 | 11.5 | 16.5 | 25.7 |
| Invalidate, two runs | 0.004, 0.003 | 10.3, 10.3 | 13.1, 10.8 | 14.2, 11.4 |

The machines' noise moves a p99 by twice from one run to the next, so read the pages against the logins of their own run: 1.3 and 1.6 times with marks, and 0.9 to 1.1 without.
In a third run on the second set, in which nodes fell sick, it was 1.3. The reads that remain are probably those of logins that meet a claim.

## What it costs

- **Two ways instead of one.** A write that changes two index shards still marks first. One of them could show the change while the other still trusted its old entry, and holding changes back would let a dead
  index shard stop the feeds of healthy ones. So a table whose closes change two indexes gains nothing. Both ways use the same mark, and the index shard knows no difference but to skip a mark whose change it has.
- **A read by key can wait for an index.** It waits for one round trip if it meets a hidden change, and for up to a lease (3 s) if that index shard is down. Before, only the write waited, and the read returned the old record.
- A write whose deadline passes in that time gets `outcome_unknown`, where it got `unavailable`.

It is simpler in one way. An invalidation needs no counting of terms: it is acknowledged after a barrier, so any later leader's first lease already has the change.

## What we got wrong

**The model broke the first design,** which had passed 300 simulated schedules. A page's barrier used to begin when its query came. So a leader could pass it, be replaced, receive a hidden change while it waited for a token,
and answer without the row. Its successor, with a lease from before the commit, would then list the row again. Marking first cannot do that, since every leader that matters has the mark before anything commits.
Now a page's barrier comes after its reading, which under a leader lease costs nothing. The simulation demands that order outright, since the race itself is too rare for it.

We first let each hidden change wait only for the leases that had been granted before its commit. That is safe, but the next write then had to wait for the rest, and an old scenario objected. Both now wait as long as a mark would.

**What holds it:** `model/invalidate.pml` (1.8 million states; it breaks without any of seven rules), every scenario run both ways, and six planted bugs, all caught within 50 seeds.
