# A caller that cannot reach a leader goes round, and the leader stays

**The problem.** On 300 machines, healing a zone went worse than cutting it off: for 10 s up to 94% of `list` failed, and then 6 to 10% until we
drained three machines. A network that large heals pair by pair, and some pairs stay broken. A node that could reach its followers got its
leadership back, while clients and other shards could not reach it yet. Raft saw nothing wrong, and neither did `status`.

| Option | |
|---|---|
| Hand leadership back more slowly | Hides a short ragged healing, and does nothing for a link that stays broken. Not built. |
| Followers that hear complaints depose the leader | One client with a bad network could move the leaders of all others, and the next leader may be out of somebody else's reach. Not built. |
| **Go by way of the replica that names the leader** | Decided by each caller for itself, with no new state in any shard. Kept. |

We did not measure the first two, since neither serves two callers that can reach different replicas.

**When.** A follower also names a leader that is frozen, for up to 350 ms. So a detour begins only after 400 ms, and an ordinary failover takes none.

**Between shards** (`route/detour.go`) the couriers' envelopes already did most of it. A call goes both ways while the detour lasts, which is safe because calls
may arrive many times anyway. The first direct answer ends the detour. Pushes take none, so that pair's changes wait for the next fetch.

**For a client** the follower makes the call as a shard would (`host/receive.go`). It may then send a write more than once, so it marks it as a retry, and
turns every refusal that was not logged into `outcome_unknown`. The client pings the leader meanwhile, and goes straight there once it answers.

**Result.** 30 one-core machines at 3,000 operations a second, for 75 s. The generator was cut from four machines for 12 s. Then a zone was cut off for 10 s, and for 14 s more it
could reach only one of the other two zones, and not the generator. 33 of 225,000 operations failed, 32 of them as `overloaded`. The worst second had a p99 of 1.2 s,
and was the one in which the zone was cut. These machines were 86% busy, and had a p99 of 50 to 190 ms before the first fault. We did not run the old code through the same faults,
but the tests of cut links in `test/` fail on it. [scale](../cluster/scale.md) has the run on 300 machines.

**A wrong first version** took a detour whenever any follower named a node that was long out of reach. One that was slow to notice a failover could then talk the client
out of a new leader that worked. An existing test caught it.

The client's and the shards' detours have since become one mechanism, called forwarding: see [routing](../speed/routing.md).
Shards have since given theirs up, since their nodes [go round any broken links](broken-links.md).
