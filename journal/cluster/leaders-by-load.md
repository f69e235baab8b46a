# Leaders by load, and nodes of unlike sizes

## The problem

Leaders were spread by their number, but the top merchant's index shard takes a tenth of all pages. Balancing by measured load had been left out
because it gives up the argument that moves end, and every hand-over costs the tail.

## What was chosen

The measuring and the planning are kept apart. A leader counts its commands and its requests, in and out, over 4 s. The catalog **records** those loads in its log, but only
after two minutes of comparisons in a row (at first ten seconds) have found some node's part of the whole misjudged by a fifth of the mean. The planner sees only the record. Each hand-over must lessen the sum
of load²/size by a margin, so for one record they end. A load that keeps shifting can cause one batch of hand-overs in about two minutes, and no more.

Planning from the reports themselves would have needed no record. But a quiet night, or a new leader of the catalog, would then undo it all, the second just when a node has failed.

Only leaderships move. A copyset's nodes do the same work as followers, and a hot shard may be cold before a copy of it has finished.

`bench hot --runs giant` on 8 shared cores of a crowded machine: the busiest process's CPU over the median one's, in the second half of the run.

| | By number | By load |
|---|--:|--:|
| 9 nodes, 12,000 a second | 1.39, 1.39 | 1.09, 1.18 |
| 27 nodes, 10,000 a second | 1.48, 1.71 | 1.41, 1.59 |

With 9 nodes the giant's node ended with that one shard, and its fellows led 63 each. With 27 the goal of 1.5 was missed in one run of two. Placement cannot go further than
to give a shard a node to itself. At these rates much of each node's CPU is a fixed cost, so higher ones will show larger ratios.

The first count left out a leader's own calls. The giant's pages are gathered from 41 buckets, so its shard looked lighter than it was, and in two runs of three nothing was moved.
With them it looks too heavy: twice the median node's load, for about 1.1 times its CPU. That errs towards the shard that most lookups wait for.

## What an import did

The figures above are with ten seconds. Then nine real machines at 60,000 a second refused 16,000 to 92,000 writes of 540,000 while they were half idle. The import before each run had loaded one table at a time, the record had followed it,
and the main job then began with 10 leaders on one node and 63 on another. With a node resting too, it was 1 and 125. In turn on nine other machines ([series j](../results/packets.md#the-result)):

| A shift must last | Refused writes | Hand-overs during the run | Slower lookup's p99, ms |
|---|--:|--:|--:|
| Ten seconds (f73e0b2) | 32,074 | 21 | 15.1 |
| **Two minutes** | 0, 44 | 0, 0 | 9.6, 14.9 |

The price is that a hot shard shares its node for two minutes, so a short `bench hot` now gives the figures by number. **This does not cure a long import,** after which the leaders are wrong for two minutes.
The next thing to try is to record only while lookups are being served, and to fall back to even numbers at once when a node refuses writes.

## Sizes

A node's size is its lanes, up to four and at most one for each GiB of memory, which the catalog was already told. Unevenness is the sum of n(n−1)/size. With n²/size, the obvious
measure, each table's first shard would go to a large node, and a hundred tables of one shard would all be there. Sizes have been tried only in the planner's tests.
