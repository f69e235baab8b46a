# Never a row that has stopped matching: marks, or checks

**The problem.** An index trails its table, so a page can hold an order that has just been closed. The design offers two cures, and we built both.

- **Check on read** (the baseline, b7891e0): read each of a page's 50 rows at its base shard. That is about 46 confirmed reads for each page.
- **Mark on write** (0c106eb): a close first places a mark on its entry, and a page checks only marked rows, under a lease.

On the same code, a page's p99 is 2.0 ms with marks and 6.0 with checks at 10,000 operations a second, and 2.4 against 11 at 20,000 ([baseline](../speed/baseline.md)). Marks are the default. A close pays a round trip more (see below), and if an index shard dies the closes bound for it wait up to 3 s, once.

Checks stay for three reasons. They are what a pair falls back on when its lease lapses. `full` and filtered queries need the record anyway. And an index
that is written much more than it is read can choose them (`check_on_read`).

With a frozen node and marks, 0.35% of all operations in the next 10 s failed or took over 250 ms, and lookups that did not involve that node kept a p99 of
5.9 ms (`ledgerline bench failover --capacity 40000`, 9 nodes). With checks, nearly every page involves every one of 9 nodes.

**On 100 one-core machines** ([what they were like](../../bench/results/scale/README.md); one run each, d2ca154):

| | Marks | Checks |
|---|--:|--:|
| `list`, median and p99 in ms, at 500 a second | 5.1, 10 | 15, 35 |
| at 2,000 | 5.3, 13 | 21, 79 |
| at 8,000 | 7.7, 23 | 153, 389 |
| `close`, at 500 | 11, 20 | 5.8, 16 |
| at 8,000 | 14, 35 | 23, 137 |
| Nodes' CPU for an operation at 2,000, idle cost included | 5.9 ms | 7.9 ms |
| Packets for an operation at 8,000 | 18 | 43 |
| Pages over 100 ms in the second when the leader of three base shards froze | 0 of 166 | 23 of 165 |
| Pages over 100 ms or failed while one base shard had no majority: first 2 s | 1.2% | 15% |
| the next 7 s | 11% | 9% |

Checks nearly fill these machines at 8,000 a second, and marks at 33,000. Marks hide a failover. They do not hide an outage, since the lease lapses and the pair falls back on checks.

**Marks need no log.** At first a mark was a replicated write, like a claim, so a close took two commits in a row, and its p99 was the first limit to break.
But a mark only limits what a lease vouches for, and a lease dies with the leader that holds it. So the leader keeps marks in memory and only confirms itself,
and the source withholds a later leader's lease until the attempts that rest on old marks are applied (`index/marks.go`, `base/lease.go`, `model/lease.pml`).

| Three runs each, in turn, on 32 cores | Logged (d0cc7e0) | In memory |
|---|--:|--:|
| A close at 12,000 a second, median and p99 | 3.8–3.9 and 10.0–13.6 ms | 2.5–2.8 and 7.8–8.8 ms |
| At 70,000 | 9.2–11.4 and 20.6–29.4 ms | 6.2–6.3 and 15.4–16.0 ms |
| Login p99 at 70,000 | 7.4–9.8 ms | 6.8–7.2 ms |
| CPU at 70,000 | 207–227 µs | 195–199 µs |
| The limits hold at 70,000 | in no run | in all three |

A claim cannot be treated so: it must outlive its leader. Sign-ups are now the first to break the limit.

**The head of a value, in memory.** "Open orders" is a queue, and the engine steps over every deleted key until it compacts. Instead of tuning compaction,
a leader keeps up to 128 rows at each end of the values that are queried, and updates them with every change (`index/heads.go`). A page from the engine
costs about 35 µs even with nothing deleted. Deleted keys are now passed once, when a head is refilled. The cost is memory, which is bounded, and a cold start after
each change of leader. The first version lost rows of ascending queries; a hostile review found that ([bugs](../bugs/how-they-were-found.md)).
