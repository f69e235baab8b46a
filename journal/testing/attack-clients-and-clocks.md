# An attack on the fixes of the clients and of the clocks

Bugs 10, 19 to 30 and 38 to 40, by someone who wrote none of their fixes. Runs were on three node processes of 256 MiB each.

## What broke, and is fixed

| | Seen |
|---|---|
| [`export` to `/dev/stdout` overwrote its first record](../bugs/bug-export-overwrites-its-first-record.md), and exited 0. | On processes |
| [Embedded structs](../bugs/bug-go-structs-ignore-case.md) had fields left empty. The fix for names had caused this. | In a test |
| [Overload or a revoked key denied a change](../bugs/bug-overload-denies-a-change.md) that was in doubt. | In tests |
| [A fast clock and a failover made `import` leave lines out](../bugs/bug-import-with-a-fast-clock-and-a-failover.md). | On processes |
| [`import` went on into the next table of the name](../bugs/bug-import-goes-on-into-another-table.md). | In a test |
| [Bug 38](../bugs/bug-38-one-fast-clock.md) was back if the catalog's leader had restarted with a fast clock beside a dead node. | In a test |
| [Bug 27](../bugs/bug-27-spread-value-with-large-rows.md) was still there with 320 buckets of 390 KB rows. | On processes |

## What held

- `import` and `export` got SIGKILL, SIGINT and SIGTERM at random moments, while nodes were killed and frozen and a shop changed the imported records. The files had 30,000 keys,
  6,000 lines of seven keys, or lines of 100 KB. No line was missing or put twice, no later write was undone, and no export was partial. Eight imports of 200 KB lines at once also ended right, though they met little overload.
- From a clock an hour ahead, and through failovers, the commands and Python made 1,272 changes and 10,000 puts with `if_absent`. No redraw showed as a second effect: none was `condition_failed` or `not_found`.
- 430 pages of a Python session, plain and spread, all had the session's record while another client kept moving it. Walks over pages that stopped early had every row that stood still. HTTP says `stopped_early` as OpenAPI describes it.
- `TestWrongClockSchedules` passed seeds 1 to 320.
- By reading only: a redraw follows only a refusal of a lone try or of the check, a late revocation is judged by its key's own times, more than 16 spans only widen what is refused,
  and a flood blocks only its own table or, from an admin of the cluster, everything but a revocation. A restore or a give-up before a late try was not run.

## What is left as it is

- A client's or a command's first write from a wrong clock ended as `outcome_unknown` if it met a failover. That is [mended since](../bugs/bug-first-write-by-a-fast-clock.md) for a fast one.
- A row that moves between two pages may be in both or in neither, also with a token. The pages that `query` and `Lookup` joined after an early stop are [mended since](../bugs/bug-joined-pages.md).
- An import that is killed between removing its bookmark and exiting looks finished to the next. Any mark that it left would be bug 19 again.
- An export that gets SIGKILL leaves its `.partial` file.
- While half of the clocks are fast, callers with those clocks are believed. That leads to the README's known issue on ids that callers draw themselves.
- During the pages of 320 buckets a node's peak resident memory rose from 285 to 486 MB. Where that went was not traced.

## The changed tests, read a second time

| Test | Verdict |
|---|---|
| `catalog/requests_test.go` | Stricter: it pins both ends of the span. |
| `scenarios/requests_test.go` | As strict. It asks that the id is held, where it asked for a bound above it. |
| `spans_test.go` | The same, moved. |
| `mayBeUntimely` | Stricter: both changed excuses gained a condition. `misled` widens them only in the new schedules. |
| The excuse of a near miss in `TestWrongClockSchedules` | Right. It allows a second draw only after clocks were 20 s fast, when the present is in a span, and the write must still succeed. |
| The five plants for request ids | The same bugs, and all are caught. `name-free-too-soon` took until seed 861, and 509 before. |
| `TestImportResumes` | Stricter: it allows no second write. |

## A second round

Eight Python callers, with clocks up to an hour off, raised counters by `if_version`, created keys, and replayed old writes under their own ids. Meanwhile nodes were killed and frozen, their clocks jumped by 20 s to an hour,
results were kept for 3 s, and one table was dropped and created again 81 times. Three runs of 150 s had 2,735 late replays and 2,310 stale versions. None took effect, every counter was exact, and none of 2,750 writes of new keys ended in doubt.

## A third round: tables that are made again

Three attacks broke [the ids that one node's clock agrees with](../bugs/bug-slow-nodes-refuse-own-ids.md) and [a table's first era](../bugs/bug-versions-after-a-restore.md), in the simulation.

| Attack | Seen |
|---|---|
| A node and its caller are four minutes fast. All of the shard's nodes are given up, that one too, and the table is made again. | The retry of an acknowledged write took effect in the new table, 6 times of 6. The catalog had forgotten the fast clock by the drop. |
| The same clocks, and an ordinary drop | The new table refused a right caller's own ids for 3.5 minutes. |
| A table's nodes, and not the catalog's, are restored to before its first write, and it is made again. | It handed on no ids, so the next began without an era, and gave version 1 again, 4 times of 4. |

On processes, a table that was made again had versions of 15 digits. They passed through JSON and a double into 8,967 conditional writes, each followed by a login with its token. No answer was wrong, and the old table's version was refused.
