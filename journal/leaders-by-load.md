# Leaders by load, and nodes of unlike sizes

## The problem

Leaders were spread by their number, but the top merchant's index shard takes a tenth of all pages. Balancing by measured load had been left out
because it gives up the argument that moves end, and every hand-over costs the tail.

## What was chosen

The measuring and the planning are kept apart. A leader counts its commands and its requests, in and out, over 4 s. The catalog **records** those loads in its log, but only
after ten comparisons in a row have found some node's part of the whole misjudged by a fifth of the mean. The planner sees only the record. Each hand-over must lessen the sum
of load²/size by a margin, so for one record they end. A load that keeps shifting can cause one batch of hand-overs in about 14 s, and no more.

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

## Sizes

A node's size is its lanes, up to four and at most one for each GiB of memory, which the catalog was already told. Unevenness is the sum of n(n−1)/size. With n²/size, the obvious
measure, each table's first shard would go to a large node, and a hundred tables of one shard would all be there. Sizes have been tried only in the planner's tests.
