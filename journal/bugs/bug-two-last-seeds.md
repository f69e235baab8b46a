# Two schedules that fail, and are not traced

Of the last 3,200 schedules at 6d9b5984, two failed. `TestSchedulesThatAreKnownToFail` plays both.

- **6101201:** "shard 5 removed an unmarked entry at LSN 81974, under a lease of shard 7 in term 8". That is the rule which keeps P4.
  The table takes transactions, and the index is a unique one with an entry for each element of a list.
  We do not know whether the product or the simulation's rule is wrong. The checker found no wrong answer in that run's history.
  LSN 81974 is a transaction of two records of that shard. It left their lists as they were, so it changed only the record that an entry carries.
  The newest change there is the [primary index shard](../indexes/primary-index-shard.md), but we have no evidence against it.
- **6101107:** the cluster does not settle after an outage, since an index shard keeps one intent.

    go test ./internal/lab/sim -run 'TestSchedules$' -first SEED -print-trace
