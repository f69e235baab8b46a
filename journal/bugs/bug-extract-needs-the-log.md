# `extract` found nothing in a store that had lost its log

**How it showed.** In following the guide for a lone node whose `log/` was gone, `extract` said "found no replica of any table", though the tables in `data/` had the records.

**Cause.** It found a replica's state only by its log. A node also looks for a state that lists the replica.

**Fix.** If the log is damaged, `extract` does that too, for the replicas that the store's view lists (`findReplicas`). It reports those shards as damaged.

**Test.** `TestTheRecordsOfAStoreThatHasLostItsLogCanBeHad`.

**Cost and limits.** It costs nothing. A replica that has lost its log and also has a bad block, or was shelved, is still not found. `extract` names the shards that it did find.
