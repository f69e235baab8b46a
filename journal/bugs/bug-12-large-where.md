# Bug 12: a large `where` killed every node

**How it showed.** Two indexes with a `where` of 400 KB, on an empty table of 300 shards, took nodes of 256 MiB beyond 1 GiB, and again after a restart (`large_where_kills_every_node`).

**Cause.** Each base replica logs, stores and keeps all of its table's definitions. They had no bound, and the check of capacity did not count them.

**Fix.** A `where` may have 16 KB. (4 KB was too few for the simulation's random tables, which compare two fields of that size.) The check of capacity counts each definition
wherever it is kept. A sibling: a failed build listed up to 760 KB of duplicates, which every base replica logged too. The lists now end at 64 KB, and base shards log only the builds that they keep.

**Tests.** `TestALargeWhereIsRefused`, `TestDefinitionsCountAgainstTheCapacity`, `TestAFailedBuildsListsAreBoundedByTheirBytes` and `TestABaseShardLogsNothingOfABuildThatItDoesNotKeep`.

**Cost.** A larger `where` is `invalid`. An ordinary definition adds about 1% to the counted cost of a base replica.
