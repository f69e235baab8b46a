# The busiest lane

**The problem.** At 130,000 operations a second, one node's five loops ran for 67, 68, 77, 90 and 91% of the time. A node refuses writes when its busiest lane is behind, so that lane sets the capacity.
[Leaders](../cluster/leaders-by-load.md) were spread over nodes, and which lanes they fell on was chance.

**What we did.** The planner now spreads each table's leaders over lanes first, and over nodes second. It levels measured loads between lanes too.
A shard's lane follows from its id, so a leadership can only go to the same lane of another node. Lanes with different numbers therefore still differ.

These are the planner's own results for the main job's 380 shards, before any load is measured. They give the busiest lane's work as a multiple of the mean, with equal work for the shards of one table or index.

| Nodes × lanes | 3 × 5 | 3 × 6 | 9 × 2 | 6 × 6 | 12 × 6 | 24 × 6 |
|---|--:|--:|--:|--:|--:|--:|
| By node | 1.19 | 1.22 | 1.30 | 1.74 | 2.00 | 3.07 |
| **By lane** | 1.16 | 1.07 | 1.07 | 1.21 | 1.55 | 2.56 |
| And new shards exchange places, by their number on each lane (dbd50123) | 1.16 | 1.07 | 1.07 | 1.21 | 1.55 | 2.56 |
| The same, with ties broken by taking a small table's shard to be the busier | 1.11 | 1.10 | 1.10 | 1.27 | 1.75 | 2.56 |
| The same, by that weight alone (01dadfd6) | 1.11 | 1.10 | 1.26 | 1.80 | 1.81 | 2.15 |

Using that weight for hand-overs as well made new tables need moves at once, so we dropped it. On 144 lanes one of the 16 shards of emails is 1.35 mean lanes by itself. Only measured loads, or more shards, help there.

**Loads are followed sooner.** The catalog waited two minutes before it recorded a new load, because an import had once spoiled the placement. But an import loads the shards of each table alike, and a hot key does not.
So a load that is misjudged *within* tables is now recorded after nine seconds. Our first version did that nine times in three minutes of overload, since the reports then follow whichever lane refuses. A record now stands for two minutes.

**What it gains.** In one run each at 130,000 on three nodes, the fifteen loops were 69 to 86% busy by node, and 69 to 82% by lane. So three nodes gain little, as the table says.
The machine's host was short of CPU, and the tails of those runs show nothing. We did not compare larger clusters before and after.
