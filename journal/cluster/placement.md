# Placement and the catalog

Two choices below were later reversed: replicas now go on [copysets](copysets.md), and [leaders are placed by load](leaders-by-load.md).

## The problem

One planner must suit 9 nodes with 127 replicas each and 900 nodes with one or two. Load is even only within a table or
an index (a `by_email` shard and an `orders` shard do unlike work), so equal counts per node are not enough. And a
balancer that reacts to its own moves can copy data for ever.

## What was chosen

A pure function, `internal/shard/catalog/placement`, with an ordered list of measures: replicas in one zone, then unevenness within a
table or index, then unevenness overall. A move is made only if it improves the first measure that it changes, and a
replica counts at its destination from the start. That is the whole argument that moves end. Balancing by measured load
was not tried: it gives up that argument, and hashing already evens out the load within a table.

Leaders are balanced along chains (a takes b's shard, b takes c's), because the heavy node and the light one often
share no shard.

With the main job's 380 shards, in the planner's tests:

| Nodes, zones | A node is added: copies for its share | A node is lost: copies for its replicas |
|---|---|---|
| 9, 1 | 114 for 114 | 127 for 127 |
| 9, 3 | 96 for 96 | 127 for 127 |
| 20, 5 | 61 for 55 | 59 for 57 |
| 300, 3 | 3 for 3 | 4 for 3 |
| 900, 3 | 1 for 1 | 2 for 1 |

At 900 nodes, placing 270 shards takes 12 ms and finding nothing to do takes 0.7 ms, once a second (one Xeon core). In
the catalog's tests 900 idle nodes send it 990 heartbeats a second, of 23 bytes with the reply, and its leader's tick
takes 0.2 ms, 20 times a second.

On real processes (9 nodes in 3 zones, 230,000 records, 3,000 operations a second, on a crowded machine), a tenth node
had its 96 replicas after 11 s. A killed node's 138 were rebuilt within 5 s of its being declared away.

## What went wrong

The first version took the lightest node for each replica, and used "few shards in common" only to break ties. Every
count came out even, and the layout was bad: the catalog's three nodes were always a little heavier, so they always came
last, and together. On 9 nodes they shared **all** their shards with each other and none with the other six. A failure
would have put one node's 42 leaders on two nodes. Rebuilding one of them took 167 copies for 127 replicas. A test that
counted pairs found it.

Now the overall count is ignored until every node has its fair share of the table being placed. A node then followed
from 4 to 17 of another's shards, around a mean of 10.6. Counting pairs in order, leader first, made that 5 to 15.

## The catalog's log

The log holds the objects that result from a decision, not the request. Replicas then run no planner and no validation,
so they cannot disagree after an upgrade, and the leader may decide by things that are not replicated, such as who is up.

Every alteration is logged under its request id, also one that is refused or changes nothing. Otherwise a late copy of a
"create" that had found its table already there could bring the table back after a drop.

At first a member never stopped leaving (it can now be recalled: see [bugs](../bugs/how-they-were-found.md)), which keeps moves safe without the catalog and the shard agreeing on anything. The price:
if a move's destination dies and no other node can take the shard, the source stays marked as leaving, and keeps
serving, until a node is added. The simulation reached that state, and it looked harmless. It was not: such a shard
never reports itself settled, so a later repair of it counted as a copy under way for ever, and eight of those stopped
all repair onto that node. A copy now also ends when every member is a healthy voter.
