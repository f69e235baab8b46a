# What `/readyz` means

**The problem.** It said 200 once a node's replicas had got as far through their restart as they could, even if that was nowhere. A load balancer
kept sending requests to a node that was cut off, and a rolling restart went on although no shard had a leader. This was settled by argument and tests, not by measurement.

| Ready if | Why not |
|---|---|
| every shard has a leader | One dead shard would take every node out, and the healthy shards with them. That is `/readyz/cluster`. |
| all of this node's replicas have a leader | The same, in any cluster small enough for each node to hold that shard. |
| the catalog answers | Reads and writes go on without the catalog, and it can be up while they do not. |
| some replica here believes that it has a leader | A node with no replicas still routes requests, and a belief is not a majority. |

**What we chose.** A node is ready if its replicas have started, as before, and a real read of no keys through its own router succeeds at some base shard; at the catalog
if there is no table. It asks the last good shard once a second, and if that fails, eight at random, half of them its own. The check runs in the background, so a probe, which needs no
credentials, causes no work, and gRPC's health service gives the same answer. A read has a second to succeed, which is longer than a failover, so one does not make a node flap.

**The price.** A node that has been cut off still says 200 for up to three seconds. One that can reach only a very small share of many shards may take a while to find them.
