# Two schedules that failed by false alarms

Of the last 3,200 schedules at 6d9b5984, two failed.

- **6101201:** "shard 5 removed an unmarked entry at LSN 81974, under a lease of shard 7 in term 8". That is the rule which keeps P4.
  The table takes transactions, and the index is a unique one with an entry for each element of a list.
  We do not know whether the product or the simulation's rule is wrong. The checker found no wrong answer in that run's history.
  LSN 81974 is a transaction of two records of that shard. It left their lists as they were, so it changed only the record that an entry carries.
  The newest change there is the [primary index shard](../indexes/primary-index-shard.md), but we have no evidence against it.
- **6101107:** the cluster does not settle after an outage, since an index shard keeps one intent.

    go test ./internal/lab/sim -run 'TestSchedules$' -first SEED -print-trace

## Traced at dd52f38e

The review of the known bugs traced both.

- **6101201 was an error of the simulation.** An index leader asked for a summary, was suspended, and read it three seconds later.
  `checkSummary` credited it to the next leader, which had joined the epoch only at a later LSN, and never saw that summary.
  It now credits no summary from before a leader joined. With only that change, the seed passes at dd52f38e.
- **In 6101107 the intent is that of a write under way.** The run fails because two merges outlast the last deadline.

Their expected failure is gone. It took any error for the bug, and the first fixes had already shifted 6101201.

Seed 6101201 has passed since tie-breaks were withdrawn, which only shifted its schedule.

## Why the merges of 6101107 took over 175 s

We traced the pulls of child 20 at dd52f38e. The copy never stalled or began again. Its parent 15 had a handful of records, but the
clients had written to them all through an outage. The schedule allows 8 rows a pull, where the product has 1,024, and a round took 73 ms.

| Rows, by the first byte of their keys | Pulls | Seconds |
|---|--:|--:|
| Changes for the feed | 674 | 50 |
| Results of writes, single and packed | 662 | 51 |
| Records and patches | 3 | 0 |
| Undo records | 1,065 | 74 |

So the cause is the simulation's small pulls, which were the one fault that never ended. Three changes to `settle` had answered that with
more time, up to five times the deadline, which any one advancing copy earned for all.

| Option | Verdict |
|---|---|
| Yet more time, derived from each copy's rows | The rows grow while the clients write, so no bound follows. |
| **Small pulls end 15 s into `settle`** | There is one deadline of 45 s again, for every problem. |

With that, the seed passes at dd52f38e. Its trace is the same until the pulls grow, and all three merges cut over within 1.3 s of that.
The 231 resharding schedules among seeds 1 to 700 pass on today's code.

**The cost.** No schedule now demands that a copy in small pulls ends if it takes over 15 s after the healing.
`TestAChildOutrunsItsParentsWrites` demands that of pulls of four rows. That cost was too high, and [the rule has been replaced](../testing/slow-copies.md).
