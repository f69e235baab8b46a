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
