# Machines for the indexes

**The problem.** An index shard serves several times the requests of a base shard, and talks to every one of its table's. On 300 one-core machines the leader with the top merchant was full at 33,000 operations a second,
and most index leaders at 100,000, while the median base leader was far from it ([scale](../cluster/scale.md)). More machines relieve none of them.

| Option | |
|---|---|
| More index shards | Not tried again. The top merchant is still on one, and the pairs of shards grow. |
| Spread the hot values | Tried before: gathering a page cost more packets than the writes did. |
| Larger machines, by their size alone | Placement gives a node four times the share at most, and of every table. The top merchant would land on a large one only by luck. |
| **Nodes that hold only index shards** (chosen, 64d9ece) | `--index-node`. A base leader then talks to a few nodes instead of 80, and so does a client. |

The planner did not change. The catalog runs it twice, once for each *pool*, and shows it the nodes outside a pool as being emptied. If either sort of node is too few, or in too few zones, to keep a shard as safe
as all could, that sort's shards may go anywhere. So a cluster with three index nodes that loses one for good spreads its indexes over the others, and gathers them again once it has a third.

**It is for large clusters of small machines.** With 15 four-core index nodes, 300 one-core machines served 100,000 a second with nothing failing, where before over 1% of pages had (measured at 40ab17a, with its speed work).
On 27 equal machines it lost. With six of them as index nodes a create's p99 fell from 47 ms to 28, but a page's rose from 18 to 25, since six network loops did the lookups of 27 ([series k](../results/packets.md#the-result), one run each).

## Links that are open before they are needed

Links are dialled on first use, and an index leader needs hundreds. On a network that is slow to make them, leaders that returned after a cut had failed 4,500 requests.
Now each node probes, every 20 s, the nodes that it would call if it led its shards (`network/keepalive`, 758c2f2). After a start or a cut it asks for no leadership until nine in ten have answered, or 10 s have passed.
We chose that over dialling at the hand-over, because it also serves a failover, which gives no notice. It costs a base node of Quillmart's one or two probes a second, and an index node about 17.

This part is not in the present code. It was left out with the other speed work when index nodes were brought over, to be measured again.

## Pools and the catalog's other rules

Two faults showed by reading, and each then failed a test.

- Five index nodes in the zones a, a, a, b and c passed for enough, though one zone would have had three of five replicas. A pool now goes by the same test of crowding as a drain does.
- Each pool was charged for all shards, so three small index nodes refused a table that had no index. Pools that share no node now pay only for their own.
