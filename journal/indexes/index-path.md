# What an index costs, and what its lookups wait for

**The problem.** The aim is 80 µs of CPU for an operation, and an index's leader was charged with 22.

A profile of a1792f80, on nine nodes at 90,000 operations a second, had about 13 µs in the index's own code and messages. The largest part was not the way of a change, as we had expected.
It was the engine's seeks for logins and claims (3.3 µs). Then came pages (2.5), applying commands (2.1) and taking pushes (1.4).

**A wrong guess:** that refreshes explain the 425 µs which an operation costs at 12,000 a second. With a ninth of the pairs, at a third of that rate, ticks and refreshes at the index shards were about 1% of the profile. That makes about 3% for the whole layout.

## What each change gained

The machine was shared, at a load average of 40 to 120. Whole runs showed nothing: at 25,000 a second on three nodes, 110, 89 and 106 µs with most of these changes switched off (37d66b98), and 107, 108 and 115 with them.
So we give the shares of the same six runs' profiles, and `go test ./internal/shard/index -run '^$' -bench . -benchtime 50000x`, which leaves out Raft and the network.

| Change | Alone |
|---|---|
| Every replica keeps a unique entry as it applies it, instead of forgetting the value | A first login: 11.8–13.8 → 4.0–4.4 µs, and 40 → 14 allocations |
| A Bloom filter of the values that have entries | An unknown address: 10.6–12.3 → 2.6–4.4 µs. With the row above, finding holders fell from 2.9% to 0.6% of the nodes' CPU |
| Commands are decoded into reused memory | A change on three replicas: 7.5–7.8 → 6.0–6.3 µs, and 32 → 17 allocations. It is 12 with reused batches, all made by the benchmark's stand-in for the host |
| The push is the invalidation, and a message answers it | Making and ending calls, and decoding frames: 3.0% → 1.5%. Pushes rose from 0.6% to 1.0% |
| A page finds its bounds once, and its reply is one allocation | 12.5–12.8 → 8.8–12.1 µs. It still makes 26 allocations, mostly closures, its plan and its request |
| A change is encoded for the log as it arrives; a request is decoded into one allocation | No gain that we could measure |
| A busy change log is trimmed every 2 s; a login uses an update that is not yet logged; pages share their checks | Not measured |

**The filter** is filled by a walk that the reads pay for, 128 entries for each seek that found nothing. A stored key for each value would use the engine's own filters, but would change replicated state.
A prefix filter would change the engine's comparer, and so every existing table.

**Not built: one push for each peer and batch.** At the peak a pair of shards has five changes a second, so its batch is one change, and a peer's changes already share a frame.
A flat list in place of their envelopes would save about ten allocations a change, which we put at 0.4 µs an operation. It would be a second protocol for as long as data format 3 is read.

## Refreshes

An index that nobody uses now rests, and sends nothing. One that is in use still costs each pair a refresh twice a second: 1.1 to 1.4 µs at the index shard, with a stand-in for the source.
That is 0.05 cores for Quillmart, and would be 4 or 5 with ten times the shards on both sides.

We looked for a refresh that names only the pairs which have changed. It needs state at the aggregator, and new rules for lost rounds. Nor would it end the product:
each index shard logs a checkpoint for each source every few seconds, or no change log could be trimmed. Both would have to change together, and [later did](summaries.md).

The first design of a rest woke only the shard that a change was for. Its resting fellows would then have held back the trim, fallen off the log, and been rebuilt.

## Many indexes

`import` of 100,000 rows on three nodes, in µs of the nodes' CPU for a row, after a first import that warmed their memory:

| Indexes | 0 | 2 | 16 | Each further one |
|---|--:|--:|--:|--:|
| fb79253e | 60 | 111 | 321 | 16, or 0.27 of a bare insert |
| With the encoding on arrival | 73 | 107 | 327, 365 | 16 to 18, or 0.22 to 0.25 |

**The goal of a fifth is missed.** The profile is flat: the kernel, the engine's flushes, working out entries and taking pushes have about a tenth each.

### Gathered pushes

With 16 indexes, nearly half of what they cost was the way of a push: its envelope, its request, its place in the queue and its command. A pair that has many changes now sends one push in each tick (`base/push.go`).
Measured against working out the writes, which did not change, that way fell from 3.0 to 2.0 in a profile of each (at 10,000 and 8,000 inserts a second).

Gathering for every pair would cost the main job more than it saved: few of its changes would find company, and a query with a token would have to fetch. So an index shard that sees tokens asks for none.

`go run ./bench/writecost` sends single inserts. In µs of the nodes' CPU:

| | Bare | 2 indexes | 16 | Each of 2; of 16 |
|---|--:|--:|--:|--:|
| Quiet machine, nodes of ten cores: 1ed7a5ee | 172, 176, 186 | 224, 231, 237 | 391, 345, 363 | 26 to 28; 11 to 14 |
| In turn with that: 0433a164 | 193, 201, 190 | 209, 234, 216 | 409, 352, 335 | 8 to 16; 9 to 14 |
| Busy machine, nodes of two cores, a cluster for each table | 98, 89, 84 | 102, 120, 82 | 287, 210, 215 | 6; 8, by the medians |

**The ratio flatters.** Each index adds a tenth of a bare insert in the last row. But a single insert costs more than a row of an `import`, and on nodes of ten cores most of it is wake-ups.
Against the 60 µs above, 8 to 14 µs is 0.13 to 0.23. We did not time the `import` again, nor find why the second row's bare insert is dearer: it has other work in it too.

Our first runs showed no gain at all. They had counted the warming of the nodes' memory, which was a fifth of the profile.

**A feed** added 0.12 by the medians in the last row's runs, and 0.17 with a reader (99, 99, 120 and 104, 84, 123), which is within their noise. Changes reached the reader in 52 ms at p99, as in all six runs on the quiet machine.
There the feed seemed to add 0.18 to 0.74, before and after alike. All tables then shared a cluster, and the feed's turn followed that of 16 indexes, so we suspect their compactions.

**Again at 7ecd93b7,** with `-duration 2s` on ten CPUs of a machine whose load average was over 150. In µs for an insert, three runs each:

| Bare | 2 indexes | 16 | A feed | With a reader |
|--:|--:|--:|--:|--:|
| 104, 90, 88 | 199, 137, 139 | 495, 480, 361 | 89, 96, 127 | 109, 96, 123 |

By the medians each index adds 0.27, a feed 0.06, and with its reader 0.21. Changes took 243 ms at p99. A single run half an hour earlier had 0.27 for each of two indexes and 0.11 for each of 16.
With 16, some 20,000 inserts were refused, and their CPU is charged to the others. **So neither goal is confirmed, and these runs miss both.**
A profile with 16 indexes was flat again: no part of their code had over 5%. In that of a feed, capturing had 2% and answering its reader 2%, besides what the engine and the network do for them.

## `by_status`

On a 32-core machine of its own, with three nodes at 100,000 a second (3ee75bed; `bench sweep`, and `bench hot --runs on --shard-limit 0`, which loads 150,000 orders instead of a million). Its host was busy, most of all in the first run.

| | CPU, µs | Slower lookup's p99, ms | Slowest write's | The hot page's |
|---|--:|--:|--:|--:|
| Without | 129, 122, 120 | 4.7, 5.6, 2.3 | 54, 58, 30 | |
| With | 139, 140, 140 | 74, 4.9, 6.4 | refused, 77, 71 | 48, 16, 23 |

So it costs 8 to 17% more CPU. We did not find either capacity, and neither row holds the limits. Each run with it had 5,700 to 25,000 writes refused, counting the warm-up, which begins before `open` is spread.
The busiest shard had 11 times the mean. That fits `closed`, which takes 22,000 entries a second and so stays under the rate at which a value is spread.

`bench sweep` now builds the index if its `--mix` has `status_list`. On ten CPUs of a busy machine, with a third of the layout, one run each:

| Offered | Without: answered; µs | With |
|--:|--:|--:|
| 30,000 | all; 136 | all; 156 |
| 38,000 | all; 121 | 31,700; 170 |
| 46,000 | 42,500; 120 | 30,500; 183 |
| 54,000 | all; 98 | 45,500; 123 |
| 62,000 | 58,900; 89 | 52,000; 110 |

No row held the limits, and the middle ones show the noise. The most answered fell by an eighth, and the CPU at the top suggests a fifth. But the highest rate answered in full fell by 44%. **So the goal of a quarter is not shown.**

A close that changes two indexes still marks first. We tried three ways round that, on paper:

| | Why not |
|---|---|
| Commit first, mark all, and only then push | The marks would stand for a round trip instead of a commit. But pushes are in order, so a dead index would stop the feeds of a healthy one. |
| Mark first at the less read index, and invalidate at the other | The same: the first must not show the change until the second has it. |
| A mark that takes effect after a delay | Every such write would wait for that delay, and a new leader too. |

We looked again later, with `model/two_indexes.pml`. It breaks for committing first, and for marking only one shard first. Holding the change back is safe, but one shard that is down stops the other's feed.
Every source has such a close within milliseconds, so each election of an index shard would stall the token holders of all the others. An index shard could instead keep the old entry, marked, until it hears that the change is revealed.
But that takes a third message, so it saves neither a message nor a round: a close is a commit and a round trip either way. Two rules remain.
That overlooked the pages' reads, and we [built it after all](primary-index-shard.md).

Nor does a close commit first while the second index is only being built. A restored source could not tell that it had already sent the end of its scan.
Instead a leader coalesces pages once eight checks are under way. A merchant's marks grow with its writes, and its checks with marks times pages.

## The slowest lookups

Calm, in the runs without `by_status` above, a lookup's p99 was 1.3 to 1.6 times that of a bare round trip. So most of that tail is the machine's.

`bench failover` on the same machine (af6f7756), one run each. One node of three is a third of the leaders, and the other two cannot carry the first two mixes. The figures are the 10 s after the fault, in ms.

| Mix | Fault | Calm p99 | Login | Page | Slowest | Failed or over 250 ms |
|---|---|--:|--:|--:|--:|--:|
| Quillmart's | kill | 5.8 | 16 | 33 | 420 | 1.7% |
| | freeze | 6.4 | 28 | 114 | 582 | 21% |
| 35% updates of accounts | kill | 1.7 | 7.6 | 6.3 | 377 | 0.9% |
| | freeze | 3.4 | 24 | 130 | 647 | 10% |
| 90% lookups, merchants by Zipf 1.3 | kill | 2.2 | 4.5 | 16 | 202 | 0 |
| | freeze | 2.9 | 8.6 | 24 | 348 | 0.07% |

**The goal of twice the calm p99 is missed in all six.** In two runs at 12,000 a second on the shared machine, only the second of the kill stood out, and in it only the lookups that involved the lost node.
They wait for their index shard's election, which the followers' promises put off for 125 ms. At 100,000 we did not tell that wait from the survivors' overload.

Two smaller waits are gone. An index shard used to find a source's new leader, or ask again for a lease that it had been refused, only at its next refresh. The source now calls it within a tick.
