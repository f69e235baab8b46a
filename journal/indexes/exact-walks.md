# A walk by cursor has each record once, or fails

**The problem.** Each page was right, but a row that moved across the cursor between two pages was in both or in neither. A leader's
[memory of moves](../bugs/bug-walk-misses-a-row-with-its-token.md) caught only misses, only with a token, and not after a failover.

**The choice.** Shards replicate a bounded record of moves, which each value counts by itself (`internal/shard/moves`). A cursor has
that count for each bucket, and the next page fails if a later move crosses it or has been forgotten. `model/walks.pml` holds, and breaks
without any one of its eight rules. Scans of indexes read the table, where nothing moves.
