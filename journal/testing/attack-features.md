# An attack on the features of data format 4

Someone who wrote none of it read the code of resharding, the change feed, backups, the data operations, DynamoDB's protocol, the format gates and the clients.
They then tried the likeliest faults on unchanged programs: three to five real nodes on one busy machine, by HTTP, the command and the Python client.

No run lost a write in a live table or crashed a node. The finds were where two features meet, and in the Python client.

## Finds

Each was reproduced at 9ef4cfb4 or 0a7fbc32. All but the third were guessed from the code first.

| What happened | Cause | Fix |
|---|---|---|
| A restore to a moment between two cuts deleted a record that the table had then, and silently lacked a unique index. | It took the definition of the earlier cut, whose expiry had since been ended. The cuts of a nightly backup are a day apart. | 4a4dc209 restores no expiry that is in doubt. The index is still left out, with a warning. |
| A table named `manifest.json` failed the backup to a folder. | A table's folder had the table's name. | 4a4dc209 |
| DynamoDB's `Query` of an index that ignores case refused its own `LastEvaluatedKey`. | The starting key was compared exactly. Random queries found this. | f606ee5b |
| While one of ten `include_all` indexes was resharded, 8 of 17 puts of 409,000 bytes were `invalid`. | The shadow counted against the bound on a write's entries. | f1278337 |
| A merge expired the cursor of a reader that had every change. The feed kept 1 MiB. | The child took the busy parent's floor, and the idle parent's time was up to 10 s old. | 39b33f63 |
| After a restore, the requests that had created a table and an index were refused. | The backup kept only their present numbers of shards. | 39b33f63 |
| After a node's restart, three puts in a row by Python's `AsyncClient` ended in `OutcomeUnknown`. | It tried up to 128 closed connections in turn, with a pause after each. | 53a6b48d drops all of a node's idle connections when one fails. To skip only those at their end would miss a machine that has rebooted. |
| `write_all` of 1,000 updates with four actions each failed them all. One oversized record failed its neighbours too. | A node refuses such a request as a whole. | 53a6b48d sends a refused request again in halves. To count its parts in Python would repeat the node's rule, and mend only the first case. |
| With `return_on_failure`, 10 of a batch's 20 large records seemed absent. | Python did not ask again for an error that was cut. | 53a6b48d |

The reproductions were run again after the fixes, and passed.

Three small things were left as they are.

- A write that is retried after the format has risen gets a token of another spelling, which names its table. Its version and record are the same.
- `index verify` of a local index says that the node knows of no such index.
- By the code, a backup cannot see a setting that is changed and changed back between two cuts. That was not tried.

## Misses

The *crossed run* has a table with a partition, expiry, a feed, a local index and three others, of which one is unique. Six writers own their keys, so each answer has one right value.
They check old records, retries of earlier writes, logins, local queries and queries with tokens. Beside them run scans and counts in segments, four readers of the feed, a backup that follows and prunes, and resharding without pause.
At the end the feed must equal the acknowledged writes, and three restores must equal the feed at their moments.

| Commit | Faults and settings | Writes tried | Wrong answers |
|---|---|---|---|
| 9ef4cfb4 | Kills, pauses, and reboots of one node or all | 21,763 | 0 |
| 0a7fbc32 | Kills, reboots of all, builds, and results kept for 15 s | 24,479 | 0 |
| 0a7fbc32 | Low limits for automatic resharding in place of commands; whether it resharded was not checked | 28,287 | 0 |
| 0a7fbc32 | An empty disk, an old disk, and absences of 12 to 20 s | 17,313 | 0 |
| 95081d96 | Five replicas and back, nodes away, and checksums every 2 s | 11,232 | 0 |
| 95081d96 | Change logs of 64 KiB, which caused 11 rebuilds | 14,330 | 0 |
| 339f7b23 | Three nodes, and checksums every 2 s | 33,343 | 0 |
| 6b9860a0 | Automatic resharding, twice of the table and once of each index, and reboots of all | 30,702 | 0 |

These found nothing either.

- An upgrade from 07279f2b under 11,024 writes: mixed releases, reboots of all, builds and drops, the way back, and then splits, merges, a backup and a restore.
- The same 5,000 random calls to both releases, with dots, brackets and `$set` in names. The answers differed only where the old release said `invalid`.
- 5,732 random queries and scans of ten indexes and their table against a model, with ranges, prefixes, `after`, counts, projections and spreads. Of 3,167 more with `--hot-reads 2`, two were throttled and none was wrong.
- A table that went from 1 shard to 100, 1, 33 and 2. Three watches had all 14,980 writes in order, no call failed, and 108 exports by both releases' commands were whole.
- Backups and restores that were killed again and again, beside prunes, released holds, splits, drops and feeds that were switched on and off. All 14 restored tables were right.
- Deletes, expiry and a backup on full disks, and then a split and a merge of the tombstones.
- Records with lists of 200,000 items through the feed, a split into 16, a merge and a restore.
- 29,970 records that expired in one second, twelve drops during resharding, and a paused shadow.
- Keys with each right, against the new calls of HTTP and of DynamoDB's protocol, on their own table and another.

Not tried: buckets, wrong clocks, partitions, give-ups, and the loss of unsynced writes. Signatures and the rights of gRPC and the native protocol were only read.
