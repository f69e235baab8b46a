# Outside checks of data format 6

Every run, the failed ones too. The machine was busy during all of them.

## The fixes of losses and wrong answers

| Check | At | Result |
|---|---|---|
| The 17 scripts of open losses and wrong answers | After the renames | All pass. |
| 257 scripts of earlier bugs | The same | 254 pass, none fails, and three could not be staged (below). |
| The outside check of the promises, seed 270110: members, disks, crashes, mixed | After totals and lease extensions | 283,000 calls. It reports a breach of its rule on errors in all four plans, 45 times. Each is the new `cursor_expired` of an exact walk, which that rule predates: the histories have exactly 45 of those. Every other rule held. |
| A tester, on walks, conditions, dumps, `watch`, restores in place and upgrades | Before the last fixes | Three finds, all fixed: a small index's page was in another order than `after` goes on in; three forms of dump changed values; `a && b; c` hid a failure from `watch`. |

The three scripts were copied, and the copies pass. A second reader found only the first as strict.

- *A stale node halts the cluster* runs `init` again on a used path, which is now refused. The copy first removes the machine's note.
- *A give-up misses nodes that served during its watch* gave two restarted nodes 1.6 s to take a write. They now wait 2 s for the silent third, so the copy gives them 3.6. **That shows nothing:** it passes on dd52f38e too. No write can now be taken in so short a stall, and the original's give-up is still refused for it.
- *A stale login after a rebuild* woke two nodes as it cut two others off, so the first two waited those 2 s. The copy wakes them a moment earlier, and knows that the catalog has five replicas. **It is not shown to be as strict,** since neither it nor the original failed on the commit before that fix.

## The scheduler, the policy for leaders, the write path, loads, stalls and totals

| Check | Result |
|---|---|
| 313 scripts, at ba0e1881 | 306 pass. The index of the wrong type still fails, since that is not built. Six could not be staged: the three above, the last copy that missed a move (its copy passes), the late answer to a snapshot (as at 00d62b12), and half a snapshot, which is **untraced** and was staged before. |
| test/outside, seeds 270111, 270112 with an upgrade from 00d62b12, and 270113 with losses | 954,000 calls. 17 breaches of `errors`, all the new `cursor_expired` of a local index. Nothing else. |
| The same with that walk going on, seed 270114 | 392,000 calls, and no breach |
| A second tester, on totals, consistent queries, offline imports and give-ups | No lost write and no wrong answer |
| New schedules from seed 2701100 | The run stops at its third failure, which came after 1,569 of 3,000. |
| All checks, beside other work | `TestANodeRepairsDamageToAnyFile` failed in three of five cases at a load of over 60. Leaders did not return to their preferred nodes within 100 s, which the policy does not do while lanes are late. It then passed by itself. |

The main job was timed in turn with 00d62b12 on 32 cores, by `bench sweep --rates 12000,100000 --duration 20s --warmup 3s --audit=false`. Only the end of each run's output was kept, so each shows one rate. The first run of each was void.

| | Slower lookup's p99, ms | Slowest write's | µs an operation |
|---|--:|--:|--:|
| 100,000 a second: 00d62b12, twice | 1.3, 1.3 | 20.7, 20.9 | 131, 133 |
| d626af3a, once | 2.5 | 20.6 | 148 |
| 12,000 a second: 00d62b12, void | 2.1 | 21.1 | 540 |
| d626af3a: void; valid | 1.7; 1.2 | 9.0; 5.3 | 671; 636 |

## Resident tables, floors, early grants, the standby and the operator's features

| Check | Result |
|---|---|
| 313 scripts, at 1fb936bd | 300 pass, and none fails. 13 could not be staged (below). |
| 3,000 new schedules from seed 2710000, at 6930bc5e | All pass. |
| The outside check of the promises, seed 271031, at cc2de626: members, disks, crashes, mixed | 262,000 calls. It reports 34 breaches of its rule on errors, and the histories have exactly 34 `cursor_expired`, which that rule predates. Every other rule held. |
| test/outside at b4bd7aaf, seed 271032, and 271033 with an upgrade from 00d62b12 | 941,000 calls, and no breach. A first try of both did not start, since the program had not been built. |
| A tester, on the main job: 3.8 million calls and over 350 faults | A total that counted a record twice, because of floors, and a stall of sign-ups, because of permits. Both are fixed. It did not run under a cap on memory. |
| A tester, on the standby and the features: 198 faults and 34 switchovers | Six finds. Five are fixed, among them a transaction that was made twice. A DynamoDB transaction that is repeated after a promotion is still made twice. Also fixed: a feed's snapshot got round `no-scans`, and the TypeScript client ignored `toJSON`. |
| All checks, at 13ad143a and at cc2de626 | The first failed on a planted bug that no longer fitted, long lines, a stage of slow calls that early grants had hidden, and `skip_sample` during an upgrade. The second failed since the metrics' fixture was no standby. All are mended. |

Of the scripts that could not be staged, six run data format 3 beside this program, which it no longer does. Three of those have copies that pass, of which one is an easier case. Five are those of the tables above.

- *A restored catalog forgets a unique index* makes an index beside silent shards, which the sample refused. That was a broken promise. It is mended, and the script passes.
- *Half a snapshot* waits for a table of 30 MB, and a small node's are now 2 MB. A copy waits for 10 MB of tables in all, and passes. Nobody else has checked that copy, and it has not been shown to fail on the old bug.

The main job was timed in turn with 00d62b12 on 32 cores, by `bench steady --rate 100000 --duration 60s`. All six audits passed, and no run kept every limit. Only the last is valid.

| In the order run | The host withheld | Slower lookup's p99, ms | Slowest write's | µs an operation |
|---|--:|--:|--:|--:|
| 00d62b12 | 142% | failed | failed | 191 |
| b4bd7aaf | 56% | 770 | failed | 132 |
| 00d62b12 | 31% | 33 | 479 | 127 |
| b4bd7aaf | 3.4% | 3.6 | 29 | 151 |
| 00d62b12 | 2.0% | 1.6 | 41 | 137 |
| b4bd7aaf | 0.2% | 3.2 | 58 | 148 |

The share is of the CPU time that the run got. **So on small data this version is still slower than 00d62b12:** its lookups' p99 is twice as long, and an operation costs about 8% more.

Three runs of three minutes followed, of 27da4e4b alone. Their audits passed, and no call failed.

| Offered | The host withheld | Slower lookup's p99, ms | Slowest write's | µs an operation | Limits |
|---|--:|--:|--:|--:|---|
| 80,000 | 5.2%, so void | 4.6 | 32 | 190 | missed |
| 80,000, with `--lanes 4` | 0.3% | 2.5 | 22 | 145 | held |
| 60,000 | 0.6% | 2.0 | 21 | 227 | held |

**What `top` costs.** In the nodes' profiles of 10 s at 60,000 a second, its meters and timelines took about 0.7% of the CPU, leaving out the work that they wrap. We did not compare with a build that lacks them.

## Seeds that failed

| Seed | Cause |
|---|---|
| 128 | A client kept a bypass to a leader that had left the cluster. Fixed. |
| 91209 | A resting index leader refused a page after its cluster grew. Fixed. |
| 2 | [Two accounts got one email.](../bugs/bug-child-keeps-a-value-that-its-parent-lost.md) Fixed. |
| 485, 638, 3407 | The simulation's check was wrong or impatient. See [the changed tests](changed-tests-format-6.md). |
| 2701682 | Three records had not expired about 15 s after their time. [Slow monotonic clocks had used up the ceiling's headroom.](../bugs/bug-clocks-that-jump-ahead.md#slow-clocks-and-restarts) Fixed. |
| 2702207 | The child of a merge was not stuck, but [crawled, since it rested after waiting for the network](../cluster/resharding-pace.md#between-distant-nodes). Fixed. The intent was that of a write under way, since clients go on while a copy lasts. |
| 2702636 | The simulation's check was wrong. Three backups had a machine retired and empty, and the fourth was 0.15 s too old for that. The simulation expected a wait for the machine if any backup awaited it, but the nodes take the newest view. It now goes by that, and starts the machine at once, which must then be heard and keep its store. |

## Upgrades, planted bugs, models and the package of 0.2.0

These had three CPUs of a machine at a load of 40 to 260. The models later had idle time on the others.

| Check | At | Result |
|---|---|---|
| All 449 planted bugs | a92c8703 | 448 were caught, 93 of them by schedules, of which the slowest took 1,584 seeds. **`twin-not-fenced` was not,** in its twenty minutes. A story now catches it. Seven that are new or concern floors were hunted again at aea99f96, and caught. Those that were added or refitted by others since were not. |
| The 200 checks of the models' full scope that the quick one lacks | 3efc0edc; 50 of them at a92c8703, whose models differ only in comments | 197 gave what they should, and none gave the opposite. **Three did not finish.** `clocks -DFAULTS=8` was stopped after about ten minutes of CPU. `demotion -DTIE -DCOPIED=0` and `intents -DDEPTH=3 -DPIPELINED` need more than the 4.5 GB that we first gave them, and had no time for a run with 8 GB. Those two models are as they were at the last full run. |
| 60 schedules from 2860000, and 2702636 | Before 8223dda0, with the stricter check of floors | All pass. 2702636 no longer has backups that differ on a silent machine, so a story stages that. It first failed at two seeds that draw five replicas, whose fifth machine cannot be drained, and now has six. |
| `TestEveryPromiseHoldsThroughAnUpgrade`, with every kind of path | Before 8223dda0, and 5d8d506a | Passed both times from both releases: 28,700 calls. |
| The fixtures: a directory and a backup of formats 4 and 5, and format 3 by way of 00d62b12 | 5d8d506a | All pass. They are in test/upgrade, which CI runs. |
| Loaded upgrades to 215f7675, node by node (below) | From 00d62b12 and dd52f38e | The first try of each stopped since our script read the format under a wrong name. The second from dd52f38e stopped before any upgrade: that release's benchmark raised [its known false alarm](../bugs/bug-bench-dates-its-load-long-ago.md) just after its load, so the script now loads in a step of its own. Then both held. |
| test/durability on starved CPUs | aea99f96 | [Four cases failed, and none lost a record.](untraced-starved-machines.md#the-durability-tests) |
| A failover with default admission | 5d8d506a | It shed none of 13,751 writes in four runs, and its strict form then passed three of three. |
| The release, for amd64 and without its images | aea99f96, in a fresh clone | The Debian package's program ran a node with TLS from the package's `node.yaml`. The package was unpacked and not installed, so its unit did not run. The wheel and the npm package, installed elsewhere, ran their READMEs' examples. The README's demo passed. |
| The alerts | Prometheus 2.42 | All 29 fire for their trouble and for no other in `promtool`, and none does in 50 healthy hours. Beside three real nodes, with their delays taken out, every rule could be evaluated. Those for a failed build, invalid writes, a frozen node, weak and leaderless shards, the catalog and a missing backup fired. The last named an empty backup, and is reworded. |
| The five systems of the comparison | 215f7675 | All ran at 300 to 1,000 a second, with no wrong answer. |

In each loaded upgrade, three old nodes had 65,000 records. That release's `bench steady`, at 300 a second, and 00d62b12's shop ran while each node got the new program.
No call failed, of 18,000 and of 411 and 324 visits, and the audits passed. Every visitor then returned with its old cookies. The old program's backup was restored into a new cluster,
and so was a copy that the new program had continued. Both had exactly the records of an export. Then 00d62b12's 77 tests of the Python client and 9 of boto3 passed, unchanged.

## The last checks of 0.2.0

The host withheld up to 35% of this machine's CPU during the first three.

| Check | Result |
|---|---|
| All checks, at dcd695ce | **Failed four ways.** A script had a wrong type, and `TestDoubts` met the new rule on time; both are mended. The fault run hung, [probably by a deadlock](../bugs/bug-node-that-did-not-stop.md) that is fixed. In `TestTransactionsOfMegabytesCommitOrAreTooLarge` a get of 16 MB took 30 s, and its retries were refused until the test gave up. We take that for starvation, and have not traced it. |
| 313 scripts, at efe4f8cb | 298 pass, three fail, and 12 could not be staged, of which six need data format 3. One failure was a backup that [ignored `--workers`](../features/standby.md#where-the-lag-goes), which is mended. The merge of grown records missed its minute. The busy large record failed one of two more runs, as it did at a92c8703. |
| Three testers: 1.5 million calls and about 480 faults | Six finds, all fixed. A refused change took effect, and deleted records. A standby dropped its tables beside duplicates, and stalled after losing a shard. A partial promotion made transactions twice. A consistent scan denied a table. A query deadlocked its node. The last tester found no loss or wrong answer at 5f4d7925. |
| A newcomer, by the guides alone | Recovered from a dark machine, a stolen key and a lost disk, and followed a sign-up through the code. A node whose directory was deleted had gone on serving, and now stops. |
| All checks, at 5eecaef3, in a fresh clone | Pass, in 22 minutes. The rows below are of that commit too. |
| 4,500 new schedules from seed 2900000, of the 20,000 that we wanted | **Two fail,** by a shard that waits for an operator. In 2900213 two logs are damaged together during a move. In 2900301 one of the catalog's five replicas is on an old disk, and is damaged again as a partner reboots. Neither is traced further, and both are expected failures. |
| The three scripts that had failed | The backup and the merge pass. The busy large record failed again on a full machine. In its one run on an idle one it passed, with no call late. |
| The outside check of the promises, seed 281041: members, disks, crashes, mixed | 249,000 calls. It reports 71 breaches of its rule on errors, and the histories have exactly 71 `cursor_expired`, which that rule predates. Every other rule held, but for two that only repeat that verdict. |
| test/outside, seed 281042, with an upgrade from 00d62b12 | 283,000 calls, and no breach. A first try did not start, since its directory's name was taken. |
| The loaded upgrades from 00d62b12 and dd52f38e, their backups, and 00d62b12's shop and tests | All held. |

### The last timings

[The comparison](../../bench/README.md#results) is of 4f40daba. **On small data this version takes 18% more CPU than 00d62b12, and its lookups' p99 is twice as long,** in the one round in which neither run was void.
So answering a lookup in two hops has not won back what the fix for paused clocks cost. Citus could not be installed on that machine.

| At 5f4d7925, on 32 cores, for ten minutes | The host withheld | Slower lookup's p99, ms | Slowest write's | µs an operation | Limits |
|---|--:|--:|--:|--:|---|
| 40 million records, at 50,000 a second, without an audit | 1.3%, so void | 4.6 | 23.7 | 309 | Held over the run. Writes had 26 to 31 ms in each of the last four minutes, and 216 were refused in the warm-up, we think. |
| The usual data, at 80,000 a second, without an audit | 0.3% | 2.25 | 69.6 | 190 | **Missed.** No call failed. Writes had 11 to 21 ms in five of the minutes, and 60 to 160 in the others. |
| [The worst hour](../cluster/worst-hour-causes.md#the-last-run-collapsed) | 0.13% | failed | failed | 266 | Missed |
