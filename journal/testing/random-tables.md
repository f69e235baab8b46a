# Random tables

**The problem.** The simulation and chaos drew their faults, and sent one shop's data: integer keys, short lower-case strings, a handful of fixed indexes.
So 100,000 schedules said nothing of a bug that needs no fault, only a list in an indexed field ([unindexable-records](../indexes/unindexable-records.md)).
The checker could not have told either. Its records held four kinds of value, and it ignored case by lowering it, which is not what the API says.

**What we did.** `internal/lab/randgen` draws a table: a key of one to three fields, and for each of six paths a few values. They come from lists of neighbours
that are easily confused (`1`, `1.0` and `10e-1`; `ı`, `i` and `İ`; text that ends in a zero byte), with some within 32 bytes of a limit. Each path has its own
rate of lists, maps and ambiguous nesting, which is often zero, so that some builds succeed. One client builds drawn indexes over whatever the table
holds, one after another. When one fails it often mends the listed records and tries again, while the others go on writing.

| Choice | Instead of | Because |
|---|---|---|
| A table beside the shop | Drawing the shop's schema | The shop's races need its few keys and its known indexes. The new calls are counted apart, so they cannot make up for the shop's failures. |
| Values from short lists | Random strings and numbers | Those hardly ever collide, tie or lie next to each other. |
| The checker has its own order, folding and paths, from `docs/api.md` | Calling `schema` | A wrong rule would agree with itself. |
| Refusals and failed builds need a cause | Accepting any `invalid` | A store that refused every odd record, or failed every build, would pass. |
| Sizes in a key are bounds | Copying the encoding | The API leaves a number's size open. Within those few bytes either answer passes, but what is accepted must be in its pages. |

**How sharp it is.** Thirteen bugs were planted that the shop cannot meet. The first seeds that caught them, when they were written:

| Planted | Seed |
|---|---|
| `path-not-followed`, `path-not-filtered`, `path-in-update` | 9 |
| `unindexable-not-mendable`, `path-ambiguous` | 12, 17 |
| `unindexable-skipped` (the bug itself), `unindexable-written-in-build`, `path-skips-list` | 18 |
| `unindexable-races-ready`, `unindexable-forgotten`, `unindexable-list-cut-short` | 36, 62, 109 |
| `fold-by-lowering`, `negative-numbers-misordered` | 137, 169 |

Two were also given to chaos, `unindexable-skipped` and `path-not-followed`, and its first minute caught each.
In one run of 2,000 schedules, 772 had a random table: 2,453 builds became ready, 453 failed over unindexable records and 288 over duplicates, and 8,573 calls were refused as invalid.

**Where the tests themselves were wrong.** The audit demanded a healthy lag of a query that was rightly refused as too large. And one schedule in those
2,000 began its audit just before the catalog marked a lost machine away, so that leaders moved and lag was unknown for a moment. The audit now waits for that. The new clients also sent request ids of their own where the simulation had cut the ten minutes of a result to seconds (once in some 6,000).

**What it does not cover.** It sends protobuf, so JSON and export are left to the fuzzers and `TestCommands`. It draws only valid definitions and keys, and
nothing near the 400 KB of a record. A table has at most twelve records, so no list of twenty fills up.
