# A table's admin passed for the standby's follower

**Who found it.** An outside test of 0.2.0.

**How it showed.** A key with `admin` on one table copied the follower's number from the catalog into its request, and dropped the standby's table.
`promote --without-backup` then succeeded without that table.

**Cause.** The catalog takes that number as proof, and every key is shown it. Only a follower's creation of a table needed `*:admin`.

**Fix.** Any change that names a follower needs `*:admin`, and so does a step of its progress. While a standby restores a table, a load, a drop
and any other change of that table need it too, but for a repeated creation. Keys without `*:status` no longer see where the backup is.
The last check goes by the node's copy of the catalog, so it misses a table of which the node has not heard yet.

**Cost.** None: a follower needed `*:admin` already.

**Test.** `TestOnlyTheClustersAdminMayNameAStandbysFollower` failed before. `TestATablesAdminLeavesAloneWhatAStandbysFollowerRestores` and
`TestOnlyAKeyForTheStatusSeesWhereTheBackupIs` cover the rest.
