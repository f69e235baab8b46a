# A backup did not fit a cluster like its own

**Who found it.** A test on real processes.

**How it showed.** A cluster was near its limit of shards. Its backup was restored into an equal one, which loaded every record
and then refused an index.

**Cause.** A table may take three quarters of what the others have left. That depends on their order, and a restore makes all
tables before any index.

**Fix.** Among tables that are being restored, any may count as the first, as long as the smallest could then have come last.

**Test.** `TestTablesThatFittedAreRestoredInAnyOrder`.

**Cost.** Whoever may restore two tables can leave the others less room than before.
