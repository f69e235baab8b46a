# Resharding an index, and resharding unasked

**The problem.** An index's number of shards was fixed when it was made, and a spread never ended. A new user had to guess the number, and a busy index could only be dropped and built again,
which for a unique one means a time without its rule. [The design](../../docs/design-resharding.md#an-index) has the rules. This page has the choices.

## A shadow, and not a split

Only the shadow was built. So the figures for a split are estimates, from what [builds](../indexes/backfill.md) and [splits of base shards](resharding-tables.md) were measured to cost.

| Option | |
|---|---|
| **Split index shards,** as base shards are split | It touches only the shard that needs it, and reads entries and not records. But an index shard has state for each source (checkpoints, timelines, claims, marks, leases), and each source has some for it. All of that would have to be divided and merged, and be right when a source splits at the same time. An entry does not know its place either: bucket b of a spread value is b shards further on, so one split moves the buckets of other values. Every entry would need a routing point. |
| Fixed small partitions, many to a shard | The same handover of state for each source, with more pairs. |
| **Build it again beside the old one, and swap the names** (kept) | Builds, their coverage, their drops and their fences were there, with their models and planted bugs. The new part is 100 lines in the catalog and one case in `unique/claims.go`. Any number of shards, a value's own shard and a narrower spread are all the same operation. |

**The price** is a scan of the whole table for any change, and the index twice on disk meanwhile. At Quillmart's size, with 21 µs of CPU for a row that has an entry, of which a ninth is reading:

| Change | A shadow | A split would take about |
|---|--:|--:|
| Double `by_email`: 400 million rows, each with an entry | 2.3 core-hours, and more since entries carry their records; 330 GB more disk | The same. Each entry is still written three times. |
| Double `open_by_merchant`: 6 billion rows, half of them open | 19 core-hours | 18 |
| The same, if one order in a hundred is open | 4.2 core-hours | 0.35 |
| Give one value a shard, out of 64, with half of the orders open | 19 core-hours | 0.3, if the value is not a large one |
| Time, for 6 billion rows | 3.6 to 13 hours, at the 462,000 to 123,000 rows a second that nine loaded nodes built. Up to a day, at what 300 small machines did. | |

So for doubling, which is what growth asks for, a split would gain little. For one busy value it would be sixty times cheaper, and take minutes instead of hours. We accept that, because a value that is hot *now* is
[spread or relayed](../indexes/hot-values.md) within seconds, and 19 core-hours are 2% of what 900 machines have in an hour. If isolating values turns out to be common, this is the decision to look at again.

**What the shadow needed beyond a build.**

- A shadow that is only ready has no leases, so each row of its first pages would be checked at a base shard. The switch therefore waits until it is warm.
- A retired unique build used to refuse every claim, which would have failed sign-ups between the switch and its removal. It now grants them all, but only if another build has taken its place. Two planted bugs guard the two halves of that.

## When the cluster does it unasked

`catalog/sizing` is pure, and [the guide](../../docs/resharding.md) has its thresholds. They are reasoned, and not tuned on a real application.

| Choice | Why |
|---|---|
| The whole table or index doubles and halves, and not single shards | Keys are hashed, so shards grow alike. For an index any change costs a scan, so changes should be large and rare. |
| The median shard decides | More shards do nothing for one hot key. |
| No more shards for load than the cluster has lanes | They would divide the same cores, and each costs packets. Nor are shards ever added because there are more nodes than shards. |
| Merge under an eighth of the limits, after 25 hours | The result is then a factor of four from splitting, and no night undoes what the morning needs. |
| A user's number is the least, and is overruled only at four times the limits | That is 32 GiB or 20,000 a second, which fills a core. At Quillmart's peak the largest shards have 7.4 GB, and the median leader of `open_by_merchant` [about 2,700 requests and changes a second](../../docs/capacity.md). So its layout stays as it is, on nine machines or 900. |
| Nothing while a node is down | A failure makes the other shards busy, and the repair needs the room. |

**What went wrong.** The policy passed its own tests and the catalog's, and did nothing at all on a real cluster. Leaders never measured their size after their first tick, and a shard of unknown size is not judged.
Those tests make up the reports. One now runs real nodes, and `status --shards` shows the sizes and loads that the policy goes by.

We then ran each case by HTTP, on three nodes with `--split-size 2MB --split-load 70 --split-after 8s --merge-after 15s --hot-rate 200`. No request failed.

| | |
|---|---|
| 24 MB of records | The table went from 4 shards to 16 and 32, and its index from 2 to 8 and 32. A query's cursor, a scan's cursor and tokens from before gave each row once. |
| 400 writes a second, and then none | The index went from 2 shards to 4, and back. |
| 45% of the queries for one value, and then none | The value got a shard of its own, and lost it. |
| All writes to one value, and then none | It was spread over 8 buckets, and narrowed to one. The index kept the 8 shards that it was given. |

A shard's size is that of its files. So a table whose records are deleted merges only once compactions have removed them.

## What lookups feel

[On nine nodes](resharding-runs.md), in the first run at 36,000 operations a second, no request failed and every match was visible within 125 ms. The lookups' p99 was 1.6 to 2.03 times the calm one for an index, and 2.6 times for a table.
**The limit is 2, so it was missed.** Resharding took up to five cores beside the clients' seven.

The other figures here are single runs on three nodes that shared six CPUs with the generator, on a busy machine, mostly with a third of the shards. No request failed in those that ended.
Their ratios were from 1.4 to 5.7, and highest where the calm was quietest. With all 270 shards on those three nodes, at 8,000 a second, a split was only two thirds done after nine minutes, and we stopped it.

| What we tried | What we saw |
|---|---|
| **A close commits first while a shadow is being built** (420592a, kept). It changes two index shards, so it [used to mark first](../indexes/invalidation.md). But no client asks a shadow that lacks a lease, so the lease now waits for the hidden changes instead. | Reads at base shards in 5,000 pages: 132 before, 9 after, and 1 or 2 in the calm. The p99 on one machine did not change. A unique shadow and a new index still cause marks. See [below](#a-close-beside-a-shadow). |
| **A base shard puts off a definition that tells only of other shards' steps** (`base/putoff.go`, kept). | At 7,200 a second a split took 23 s instead of 32, and the merge 21 instead of 25. We had expected a lower p99, and it was no lower: 7.7 and 10 ms against 7.5 and 8.6. |
| A sixth of the allowance for background work (a patch of one constant, not in the repository) | At 4,000 a second the lookups' p99 was 2.4 and 1.5 ms instead of 4.1 and 3.5 for an index, and 2.7 and 3.7 instead of 3.3 and 6.0 for a table. It took 1.5 to 1.8 times as long. |

We concluded that the pace was the only lever, which was wrong. Logins and pages had slowed alike, so the cause was not in the protocol: leases and marks would have shown in pages alone.
We then took the difference between a calm profile and one of a split, on three nodes with 180 base shards and 80 index shards, where a split added 6.9 s of CPU in 10 s.

| Cause | How we knew | What we did |
|---|---|---|
| **Reads that never rested.** A pull read 2,048 rows in one go, after it had written out the engine's whole queue. | [Compactions](../storage/churn.md) had done the same harm, and of the same size: a thread that wakes behind one waits out its time slice. | Pulls and the scans of builds rest after each 100 µs while their lane has clients (`ReadPaced`). A child that is behind, or whose parent is fenced, gets its rows at full speed. |
| **A cutover cost each replica of each index shard a pass over all sources.** It cloned the definition, stored it and made a new map. | 0.63 s, all at the moments of the waves, and growing with the square of the shards. | It shares the definition, and stores it with the next commit. |
| **A cutover had every index shard refresh every source at once.** | Reading. | Spans keep their times. |
| **Each round of reclaiming rewrote the same neighbours,** every 10 s for as long as parents were dropped. | Compactions were 4.8 s of the 10.8 s that a merge added, in a later profile. | The engine rests for eight times as long as a round took. |
| A lane that made a replica first wrote out the engine's whole queue. | Reading. | It waits only for that space's commits, of which there are none. |
| Each base shard compared definitions by reflection, and each client decoded the catalog so. | 0.19 s and 0.26 s. | Generated code. |
| Views being rebuilt on nodes, and placement | Under 0.2 s together. | Nothing. |

Then we tried the pace. These are single runs on three nodes that shared six CPUs with the generator, at 6,000 a second, with 90 base shards and 64 of the index.
The machine was busy: the calm p99 was 5.0 to 6.4 ms. So we went by the median of each second's login p99, in ms.

| | Split | Seconds | Merge | Seconds |
|---|--:|--:|--:|--:|
| Before | 8.5 | 34 | 7.9 | 31 |
| With the causes mended | 6.6 | 30 | 6.0 | 26 |
| And pulls of half the size (08e394b; not kept) | 5.7 | 33 | 7.1 | 39 |
| And one step for each node in a wave, instead of two | 5.3 | 45 | not run | |

We kept one step for each node, but a cluster still has up to eight at a time as it had before. So one of three or four nodes, which was the slowest to reshard, loses no speed, and its lookups get only the first gain.

**The result,** in three runs on nine nodes: 1.5 to 1.7 times the calm p99 for a table, which now takes 30 to 37 s instead of 23 to 25, and 1.3 to **2.01** for an index. So one run in three missed the limit, and the calm was slower than in the first run.
We had guessed from three nodes that the rests would be enough for a shadow too, but on nine its lookups took 4.5 to 5.5 ms, against 3.7 to 4.7 before. The compactions that a table's resharding leaves
now come later, and may have fallen into those runs; we did not check. The next thing to measure is a shadow's scan at half the pace.

**An overloaded cluster still reshards very slowly.** With all 270 shards on three nodes that shared six CPUs with the generator, at 8,000 a second, a split had again not ended after nine minutes.
That cluster broke seven limits even in the calm, and answered less than it was offered meanwhile. A lane that refuses writes holds all background work, which is the likely cause.

## A close beside a shadow

A shadow needs no lease to *omit* an order, so it must get no client while it has a close that is still hidden. Three rules see to that: no lease before the source has logged that the shadow is ready,
none before the earlier changes are revealed, and no name before a lease from every source. `model/invalidate.pml -DSHADOW` holds with them, and breaks without any one.
Faults at random did not catch the planted `shadow-shows-hidden` in a few minutes. So one seed in a hundred now silences an order's old index shard while a shadow is built, and the third such seed did.

We also read it against a new leader of the source, a split between ready and warm, a cancelled shadow and two indexes with shadows, and found no wrong answer.
A shadow with `check_on_read` is warm without any lease. It was safe only because its old build always has a change of the same write, so the rule now leaves it out in so many words.

**A new index cannot have the same rule.** It has its name from the moment that it is ready, when a source may not even have heard of that: this is the model's `NO_WARM_BEFORE_NAME`.
It would need one more stage, in which every source logs that the scan is over and reveals what it hides. We did not build that. Once `by_status` is ready each close changes
several index shards and marks first anyway, so the gain would end with the build.

## Since then

- The paced reads and the rests of reclaiming are not in the present code. [The pace](resharding-pace.md) was made anew, and so was the overloaded case.
- A table or an index from data format 3 has no record of its first shards, so the policy took its least number for 0. In a test it went on to merge a quiet table below its user's number. Its number now counts as a user's.
- Sampled, declared and isolated values were neither bounded in bytes nor charged, though every base shard and every copy of the catalog has them. Each list now has at most 8 KB, and counts against the capacity with labels and local indexes.
- An independent test found that the 4 MiB bound on a write's entries counted the shadow too, so 8 of 17 large puts were `invalid` during a resharding. An index now counts once. Such a commit can then have up to twice the bound, which links and the log take.
- A test that verifies an index through splits failed now and then on a busy machine. We first blamed its 1,500 puts at once, wrongly. `index verify` got `index_not_ready` if it came just after the build, from a shard whose node had yet to hear that. The shard now waits, as it does for a query.
