# Recovery and idle cost in a large cluster

All figures are single runs of processes that shared ten CPUs, on a machine that was busy with other work. They show where the time went, and little more.

## After a power cut, the retries were the load

Every timer that tells a slow call from a lost one was set for a single failure. When all nodes start together, every call is slow.

| What 120 nodes did | Why | Now |
|---|---|---|
| Searches for detours were 70% of 250,000 messages a second | Each late answer counted as a broken link | A false alarm is paid for with time in which misses are ignored (`detour/alarms.go`). 5,000 a second remain |
| 51,000 gRPC connections | Until the catalog has answered, a node asked each new peer whether it knows a later copy | It asks its partners, the catalog's members and eight others. 6,600 remain |
| Each slow call went to all three replicas | A fixed limit | The limit follows the mean of recent calls (`shardrpc/lateness.go`) |
| Every node probed every leaderless shard twenty times a second | That is right for a failover | After a second, or if many are sought at once, the probes are rarer |
| Each of 17,000 pairs of a source and an index shard reconciled 6 to 15 times, and each time caused a fetch | A short timeout, and no pause | Beyond 4,096 pairs a source lets the leases of an index that is not unique run out, in 2.5 s. With 150 nodes 4,000 calls remain of 84,000 |
| Every pair refreshed directly, 40,000 times a second (seen with 300 nodes) | Late aggregators are passed by, which made them later | A source whose direct answer was slow too is left to its aggregator for a second |

With the first four changes, full service came after 17 s, where it had taken 30 to 41. With 60 nodes it takes 7 s.
Links that open before they are needed were not built: dialling was a small part of the profile.

What remains grows with a table's shards times its indexes' shards. Each pair fetches, and under that load does so about seven times.

While the catalog of over 60 nodes is down, the replicas and the nodes also ask less often. Their questions were most of all messages then.

## With 300 processes on 20 CPUs

A rolling reboot, twenty at a time beside three dead machines, took 72 s. None of 35,000 calls failed or was repeated, and the longest took 0.4 s.

Service within 15 s of a power cut is **not** reached. With all nodes back it took 17 s twice, and once was at 99.8% after 20 s. With three dark, 90%, 71% and 0% of calls were served after 17 or 18 s.
The machine's other load differed greatly between those runs, so they do not show whether the later changes helped. The catalog's members get no more CPU there than any other process, and in a slow run with 150 they missed each other's heartbeats.

## An idle node pays for waking up

It switched context about 800 times a second, and did next to nothing each time. Now a node without work or trouble *rests* (`host/rest.go`): its ticks have slack,
and mostly run when a peer's heartbeat has woken it anyway. Chores that come once a second share one beat. The clock is read without waking Go's monitor thread.

| One ordinary node | Switches a second | Of a core |
|---|---|---|
| Before, among 60 and among 120 | 850 and 790 | 3.7% and 2.7% |
| After, among 90 | 280 | 1.5% |

The aim of 1% is not met. The rest is ten heartbeats a second from each partner, which a quick failover needs, a ticker in Pebble, and the runtime.

A resting node still probes its disk each second. With a probe in three seconds, one whose disk had turned slow learned that too late, and won an election in the simulation.
