# Bug: restore takes the old moment of an unrelated restore

**Found by** the test of the tools for data (`restore_takes_the_old_moment_of_an_unrelated_restore`).

**How it showed.** A restore without `--at` took the old moment of another restore's leftover table.

**Cause.** Any restoring table of the same backup gave its moment.

**Fix.** The origin has a hash of the command's moment, tables and name. Only the same command adopts the moment, and says so
first.

**Test.** `TestDoubts/another_restore`.

**Cost.** None.
