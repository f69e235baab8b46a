# One death, millisecond by millisecond

**The problem.** In the worst hour of e3f7414d, the lookups' p99 in the 10 s after the kill was 27 to 55 ms, and the slowest lookup took up to 167. The goals are 10 and 100. The whole run's p99 was 16.

**How we looked.** Commit 341a5890, which only the history keeps, has the nodes and the generator log each step of a failover, and each try of a slow query. It also shortens the worst hour to 32 s.
Runs on a quiet machine are called valid. All others shared 32 cores with other work.

## The p99 was the generator's

We expected a long chain of waits. But the lookups that wait for the killed node are a tenth of a percent, which cannot move a p99. The generator has five CPUs in this scenario, and was full. Three valid runs in turn, in ms:

| | Before | With a client and a generator that leave no garbage (129ac262) |
|---|---|---|
| Lookup p99 after the kill | 197, 5.6, 137 | **3.0, 3.0, 3.5** |
| The slowest lookup then | 221, 107, 161 | **71, 75, 72** |
| The generator sent late by (p99 of the run) | 913, 293, 104 | 1.0, 1.5, 1.3 |
| Its µs an operation | 72, 71, 71 | 63, 67, 66 |

The trace logs each late call, so it makes a late generator later, and the left column is worse than an untraced run. No node's code differed in any step of a failover.

## The timeline

These are the three runs on the right: nine nodes, 50,000 operations a second, a build under way. Times count from the signal, and are those of the last shard. The least time supposes a round trip of 0.6 ms and a sync of 2.

| Step | Ends after a kill | After a freeze | Least for the step | What it waits for |
|---|--:|--:|--:|---|
| The first partner notices | 22 to 25 | 46 to 53 | 0; 39 | The sockets close only as the process is gone, presumably after its memory. A frozen node has three heartbeats and a second look. |
| Half of the clients have noticed | 24 to 38 | 39 to 43 | 0; 30 | Off the chain: their calls then wait at the followers. |
| All 44 elections have begun | 26 to 29 | 50 to 60 | 0 | The second partner |
| All are won | 33 to 39 | 57 to 65 | 5 | Two round trips and two syncs |
| Half of the first entries have committed | 38 to 44 | 61 to 71 | 3 | A round trip and a sync |
| All have | **54 to 63** | 76 to 78 | 0 | Turns of 8 to 18 ms, since the first leaders have begun to fetch and to write |
| The index leaders have all their leases | 62 to 74 | 83 to 99 | 19 | Three round trips, and 2,500 fetches that take four lanes 17 ms each. Most of that overlaps the last step. |
| The waiting pages are answered | 71 to 75 | 78 to 101 | 1 | About 150 pages. Cold caches were 3% of the lanes' time. |

A page needs an answer from every source, so it waits for the *last* base shard. The least in all is about 28 ms after the death is noticed, and it takes about 49 until the last answer. At 20,000 a second and without a build it took 20.

| Lookups over 10 ms, of about 210,000 in the 10 s | Run 1 | 2 | 3 |
|---|--:|--:|--:|
| Pages of the dead node's shards | 121 | 101 | 86 |
| Logins of those | 31 | 29 | 19 |
| Other shards at its two partners, in the first 0.3 s | 48 | 32 | 59 |
| All from 0.3 s on, mostly in seconds with a collection | 170 | 22 | 341 |

**The whole run's p99 of 16 to 19 ms is the cut.** In 4 s before the build, beside a dead and a slow node, 2 to 29 lookups of about 80,000 took over 10 ms. In 2.5 s of the cut, 9,500 of about 50,000 did, with a median of 16.
The slow node is then in every majority of a third of the shards, and stands still for 16 ms in 20. [Only a second rule for reads](../cluster/worst-hour-causes.md#the-zone-is-cut-off) would end that, and we did not build it.

## Three nodes

There the survivors' lanes are full, and the chain after the notice took 100 to 125 ms. All elections were won after 15 to 25, but first entries took up to 90, in turns of 15 to 33 ms. The profile is flat, and most of it is the ordinary load.

We froze one node every 4 or 5 s at 60,000 operations a second, with another variant each time. Figures are medians of three to six freezes, in ms, and compare only within a run.

| Variant | Last lease, from the notice | Slowest lookup | Slowest write |
|---|--:|--:|--:|
| *First run, with 42 to 127 elections a freeze:* none | 76 | 143 | 146 |
| At most 40 first fetches at once | 110 | 191 | 150 |
| *Second run:* none | 65 | 110 | 119 |
| Index leaders begin only once the node's base shards have leaders | 77 | 118 | 112 |
| A node holds its writes until all its shards serve | 46 | 90 | 131 |
| Both | 60 | 99 | 122 |
| *Third run:* none | 121 | 182 | 194 |
| A node holds its writes | 60 | 135 | 175 |
| Each lane holds its own, until its own shards serve | 65 | 129 | 199 |
| *By HTTP, at 30,000 a second:* none | 54 | 99 | 110 |
| Each lane holds its writes | 46 | 85 | 106 |

Putting the fetches off did end the elections sooner, but the leases came no earlier. Only taking work away helped, and writes are the work that can wait. So we built the last variant, which also holds builds, for 80 ms at most (924ee363).
Then we timed it in three valid runs in turn, of `bench failover --rate 60000 --faults freeze,kill`.

| ms | Without | With the hold |
|---|---|---|
| Kill: the last lease, from the second peer's notice | 94, 76, 102 | 56, 56, 52 |
| The slowest lookup | 156, 130, 153 | 109, 120, [3,736](../bugs/bug-login-that-races-a-change-waits.md) |
| Pages' p99 | 4.5, 2.9, 9.1 | 2.5, 3.9, 3.2 |
| Freeze: the last lease | 74, 108, 75 | 59, 58, 111 |
| The slowest lookup | 131, 171, 135 | 178, 127, 170 |
| Pages' p99 | 2.7, 2.9, 2.9 | 3.2, 3.9, 5.3 |

**We did not keep it.** It gains 30 ms after a kill. But a machine that dies is a freeze, and there it gained nothing and made the p99 worse, perhaps because the held writes then come together with the held pages.
It is also one more mechanism, and delays writes at every false alarm. So no timer, no rule of leases and no step of a failover has changed.

## What is left

- **The notice** is a third to a half of the whole. A large process closes its sockets about as late as it is missed, so on three nodes a kill is hardly quicker than a freeze. We did not shorten the 39 ms, since [noisy hosts](noisy-hosts.md) already cause needless elections.
- **The first fetches** cost about 40 µs each, of which about a fifth is the scan of a change log. They could go in one call for each node. Not built.
- **A node that turns slow** costs more than one that dies: the slowest lookup took 179 to 389 ms. In one run the new index leaders waited for 690 ms, while the sick node won five elections. We did not trace why.
- **Three nodes miss the goal for the slowest lookup,** at 130 to 171 ms. Nine meet it after a kill, and are at it after a freeze.
- `bench failover --http` [then went on](../bugs/bug-bench-sends-to-a-lost-node.md) sending to the lost node, so its own figures said nothing. Those above are the surviving gateways'.
