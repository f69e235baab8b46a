# A slow reading of an index was made twice, and never answered

**Who found it.** The test of the clients and protocols.

**How it showed.** With 20 ms between nodes a `SELECT` of 100 unused emails always failed. So did a filtered scan of an index of
64 shards on an idle cluster.

**Cause.** [Looking back](bug-reply-lacks-a-row-that-changes-its-value.md) threw away any reading that took over half a second. A
`SELECT` could end a page only at a row, and a scan's first page had each shard check 4,096 rows.

**Fix.** Each call now looks back further by the time that the reading has taken, and a filtered scan begins with 2.5 s. A
`SELECT` reads eight unique values at once, and can end a page between two values. The shards of a filtered scan share 65,536
checks. The cost is that long readings check more of the records that have lately moved.

**Test.** `TestASelectOfManyValuesAdvancesHoweverSlowItsQueriesAre` and `TestAScanChecksNoMoreRowsThanItsCallerAllows`, which
failed without it, and `TestATryIsRepeatedOnlyIfSomeShardDidNotLookBackToItsStart`.

A second test found that a `SELECT` of a table's empty partitions still could not end a page. It now can, and the first of those
tests failed without that.
