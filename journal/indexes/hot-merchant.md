# One merchant with 200,000 pages and 50,000 writes a second

**The problem.** A core serves about 60,000 pages of one value, so that merchant would limit a cluster of any size. There were relays, but they began at a fixed rate, and the first run at this load collapsed.

## By counts

Nine nodes of six lanes, with [slowed clocks](../speed/slow-clocks.md), one run each. A tenth of the pages have tokens.

| | The first bucket's lane, priced | Fetches for each operation | Errors |
|---|--:|--:|--:|
| Before; the merchant is spread over 64 shards | 302% | 0.74, of the pages that were served | 126,550 |
| Bounded windows, and tokens share a page | 69% | 2.25 | 0, with the generator 0.7 s late |
| Not spread, with [floors](floors.md) | 67% | 0.006 | 0, and a page's p99 3.3 ms |

- **Relays made more calls the more there were.** Each had a window of 0.8 ms. Now the window grows with their number, and lasts while two pages are under way. Thirteen relays make 7,500 calls a second.
- **A spread value served each query with a token by itself,** at every bucket. It now merges them once it has relays.
- **Every bucket fetched for every token.** The first bucket now asks for all. In a scenario with four buckets, two fetch for a token instead of four. We did not count the spread merchant again after that.
- **Spreading is what a much-read value needs least,** but a build spreads any value that has a large share of the rows. Such a value is now narrowed again, and is not spread for its rate alone.
- **Not built: encoding a page once.** A relay shares the page's rows among its askers, and copies them for each. The counts put relays at 40%, so it was not the limit.

## In real time

`bench/hot-merchant.sh` on a quiet machine of 32 cores, with 18 for three nodes and 14 for the generators: 3cca05a9 against c84e7966, in turn. **Both missed at 250,000, by far.**

| Offered | | Answered a second, before | After |
|---|---|--:|--:|
| 250,000 | Not spread | no result (void), 42,476, 40,228 | 27,017, 38,245, 44,634 |
| 250,000 | Spread | 36,161 (void) | 43,708 |
| 150,000 | Not spread | 144,184, with 1.5% of the pages failing | 152,062, with a page's p99 at 97 ms, and some writes failing |
| 125,000 | Spread | 21,414 | 19,329 |

No answer was wrong. At 150,000 the generators sent up to 52 ms late and took 62 µs an operation, so 14 cores cannot offer 250,000 on time.

The counts could not show the collapse, since by a slow clock no lane is ever behind. Nearly all errors were refusals by the first bucket, whose 8,192 places were taken. We read the code for a loop that keeps it so, and found four parts:

1. Relays began only after half a second, and a client learned of them only from a page that was served. Now they begin after 1,000 queries, and a refusal sends a client to eight.
2. Refused queries were not counted, so the value seemed to cool. Now a shard that is behind or full keeps its relays.
3. `not_current` sent a client straight back to the first bucket.
4. When tokens were late, each query was served by itself and waited there for up to 5 s. Now 128 of a relay's do, and the rest are refused.

**These four have not been shown to cure it.** On four cores we made a page cost its first bucket 150 µs, and offered 14,000 a second from a cold start. With them and without, two runs of three collapsed for some
seconds, and one did not. In the run whose logs we read, the very first queries had waited 2.7 s, and the shard then recovered by itself. A lane gives lookups half of its time, so under a crowd each turn is longer than the last, and a page needs several turns.

That trial fills the shard's places ten times slower than a real crowd would. With the places and the other limits scaled down too, all eight runs recovered within their warm-up. The four changes then cut the refusals from
2,601, 6,971, 7,005 and 8,323 to 1,034, 1,107, 1,268 and 1,326. So neither trial has the lasting collapse of the real runs, which have not been repeated since.

**What to try next:** those runs again, with the generators on another machine and the load offered by a ramp too; and a bound on the lookups of one turn.

## The collapse, traced

We ran the script again on 32 cores with [attested lookups](../speed/attested-lookups.md), and read the nodes' counters and profiles for six of its seconds. One run each, none spread; one more did not start. No answer was wrong.

| Offered | | Sent late, p99 | Outcome | Queries refused for lack of places | Changes and marks refused so | Reads at base shards |
|--:|---|--:|---|--:|--:|--:|
| 150,000 | | 49 ms | No errors after the warm-up; a page's p99 73 ms | 0 | 0 | 1,524 |
| 200,000 | | 0.6 s | 9% of the queries with tokens failed | 8,737 | none seen | 10,577 |
| 200,000 | Shared pages | 0.8 s | 11% of them | 19,113 | none seen | 10,743 |
| 250,000 | | 1.9 s | 202,000 a second answered; every p99 was an error | 21,422 | 228 | 499 |
| 250,000 | Shared pages | 0.4 s | **33,000 answered** | 131,145 | **86,809** | 37,610 |

**The loop that keeps it down.** A shard left its last places to calls without an account, which were meant to be those of other shards. But a page that a relay asks for on behalf of several clients has no account either.
So those took all 8,192 places, and the sources' pushes and marks were refused. The shard fell behind and lost its leases. Then every page checked its rows, and read past the cache: 1.55 s of the 1.6 s of scans were uncached.
So the places stayed taken. Changes and marks now have 4,096 places of their own.

**That has not been timed on 32 cores.** On five shared CPUs, with 256 places and 40,000 offered, fewer than 50 changes were refused in each of two runs, against 4,305 and 623 without it. A match was visible within 1.1 and 1.9 s, against 6.8 s in the one run without it that gave a result.
But those generators never caught up with their schedule, so the runs say nothing of the rate.

**Shared pages.** Queries now share a page once eight of a shard's scans wait for its lane. We had expected that to end the collapse, and the table shows no gain at all. It stays because a page under a proviso
waits for no barrier, and waiting barriers had been the only sign of a sudden crowd.

**Encoding a page once is still not built.** At 150,000 a second, sizing, encoding and copying all replies took 1.2 s of the nodes' 47 s, so it could save under 3%. At the first bucket a merchant's page changes about as often as it is read.

**What stands in the way.** The target of 250,000 is missed, and this machine cannot show whether it could be met. The generators take 48 to 63 µs an operation, and were 49 ms late already at 150,000, so no run could keep a limit of 10 ms.
It needs generators on other machines.
