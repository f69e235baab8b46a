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
Dialling was a small part of the profile.

What remains grows with a table's shards times its indexes' shards. Each pair fetches, and under that load does so about seven times.

While the catalog of over 60 nodes is down, the replicas and the nodes also ask less often. Their questions were most of all messages then.

## With 300 processes on 20 CPUs

A rolling reboot, twenty at a time beside three dead machines, took 72 s. None of 35,000 calls failed or was repeated, and the longest took 0.4 s.

Service within 15 s of a power cut is **not** reached. With all nodes back it took 17 s twice, and once was at 99.8% after 20 s. With three dark, 90%, 71% and 0% of calls were served after 17 or 18 s.
The machine's other load differed greatly between those runs, so they do not show whether the later changes helped. The catalog's members get no more CPU there than any other process, and in a slow run with 150 they missed each other's heartbeats.

### Why a bad week fails on a shared machine

Two runs with 90 processes failed on 22 CPUs that other work was using, at a load of 75 to 240. The first never served all of 1,200 calls within their second. In the other, one event of six ended in time.
There we read the scheduler's counts. The nodes got 5 to 7 cores in all, and in the five late events their threads waited for a CPU 18 to 29 times as long as they ran.
No record was denied, and each time that all nodes were back, `status` was healthy within 2 s. So we found no stall, only a lack of CPU.

The first 1,200 calls took 30 s of CPU, and those after a power cut 107 to 160 s. In 15 s that needs about ten free cores. The most frequent lines in the logs were of detours and missing connections, which we did not profile.

## An idle node pays for waking up

It switched context about 800 times a second, and did next to nothing each time. Now a node without work or trouble *rests* (`host/rest.go`): its ticks have slack,
and mostly run when a peer's heartbeat has woken it anyway. Chores that come once a second share one beat. The clock is read without waking Go's monitor thread.

| One ordinary node | Switches a second | Of a core |
|---|---|---|
| Before, among 60 and among 120 | 850 and 790 | 3.7% and 2.7% |
| After, among 90 | 280 | 1.5% |

That left ten heartbeats a second from each partner, a ticker in Pebble, and the runtime.

A resting node still probes its disk each second. With a probe in three seconds, one whose disk had turned slow learned that too late, and won an election in the simulation.

### A deeper rest

Half of what remained was the runtime's scheduler and monitor, so only fewer wake-ups could help. A resting node now sends four heartbeats a second and says so, and a frozen one is missed after 500 ms instead of 350.
Idle lanes tick only along with those, a readiness probe keeps no leader awake, and Pebble runs without its ticker. Each figure is the median node in one reading of 5 s, on a busy machine.

| Nodes; base shards | | Switches a second | Of a core | Own memory, MiB |
|---|---|--:|--:|--:|
| 30; 30 | before | 330 | 2.3% | 16 |
| | after | 212 | 1.4% | 12 |
| 90; 300 | and the chores wake with the heartbeats | 222 | 1.6% | 20 |
| 300; 300 | the same, on CPUs that no other test had | 194 | 1.1% | 23 |
| 90; 3,000 | likewise, 85 s after the last write | 158 | 1.1% | 57 |
| 300; 3,000 | 40 s after it | 726 | 4.7% | 66 |

**The aim of 1% is narrowly missed.** Ten times the shards cost no more CPU at rest. But their index shards take about 45 s to get there, since they settle their written sources a few at a time, and each begins the wait for a rest anew.
On a machine that starved its nodes they never got there: nodes kept calling themselves sick, and each new index leader asked 2,700 sources. Such a shard now stays on a sick node until it is used.

**Memory.** Of the 83 MB that a node seemed to need, 37 are the program's pages, which all processes share. Most of the rest was garbage. A node with under 1 GiB now gives that back once it is idle.
Every base replica also kept its own list of its table's shards, which came to 17 MB on each of 90 nodes at 3,000 shards. They now share it. Each still logs and stores its own copy.

## Ten times the shards

`go test ./internal/shard/catalog -run - -bench At900Nodes`, one run:

| | 300 shards | 3,000 |
|---|--:|--:|
| A tick of the catalog's leader | 0.6 ms | 0.9 ms |
| A client's first copy of the catalog | 83 KB, 1.2 ms | 432 KB, 4.3 ms |
| Applying a change of one shard to a copy | 14 µs | 95 µs |

The leader's process took 4.6% of a core with 90 nodes and 3,000 shards, and 8.9% with 300 nodes and 300. So its cost follows the nodes' heartbeats.
One product remains: every node sorts and saves its whole copy after each change, up to four times a second.

## Links that open before they are needed

`network/keepalive` is from 40ab17a, where leaders that returned after a cut had failed 4,500 requests while they dialled. There every node always probed its counterparts, which would undo a rest.
So a node keeps its links only while it applies a hundred commands a second. Our first form counted any busy second, and an idle cluster then probed for a minute after each new index.
It links to preferred leaders only, so two shards that fail over together still dial each other. On one machine a dial is too quick to show a gain.

## 300 nodes with CPU to spare

The runs above were short of CPU, so we slowed every clock tenfold (`bench/scale/run.py --nodes 300 --slow 10 --slow-setup 5 --seconds 19 --warmup 0 --rate 1000 --power-cut --bench-flags '--seconds --timeout 1s'`).
That leaves the timers, and about as much CPU as 60 cores have. The data was 35,000 records in memory, so no log took long to replay. Each figure is one run, and counts whole seconds from the kill to the first in which no call failed.

| Nodes | Before | With the leader pinned |
|--:|--:|--:|
| 45, three times slower | 10 | 6 |
| 300 | 9 | 7 |

- **3 s** go to the start, to the catalog's poll, which listens for 2 s, and to the elections. Accounts serve from then on.
- **2.5 s** go to the orders' leases, which their shards let run out. Both waits are rules of safety.
- **The rest was a hand-over.** A shard that another than its preferred leader had won went back after 2 s, just before its wait had ended, and the next leader began that again. A leader now stays until then.
