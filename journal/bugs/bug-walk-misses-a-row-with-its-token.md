# A walk missed a row that had moved, even with the token of that write

**Who found it.** The list of known bugs (A9), and an expected failure of the scenarios.

**How it showed.** A write took a row from ahead of a cursor to behind it. The next page had its token, succeeded, and lacked the
row, as the page before did.

**Cause.** Each page was right by itself, and nothing connected one with the next.

**Fix.** From data format 5 that page fails with `not_current` (`query/crossings.go`). A leader remembers 1 MiB of the rows that
have moved within their values, and a cursor says when its page was read, by which leader, and with which tokens. Whatever has
been forgotten counts as a move. One replicated bit says whether a shard has ever had one. So an index whose sort fields never
change, as in the main job, has the same cursors as before and refuses no walk, also at a failover. Putting the row into the next
page was weighed and not built: it breaks the order, and after a failover nobody knows which row it is. A row that moves ahead
still comes twice, since P3 and P5 demand it in its new place.

**Test.** `TestAWalkWithTokensHasEveryRowThatTheyMoveOrFails`, of whose 60 seeds 36 fail while no move is marked, and
`TestAWalkThatMissesNothingGoesOn`.

**Cost.** Where sort fields do change, a cursor is 32 characters longer. A session that writes between two pages can be refused
for another's earlier write to the same shard, or for a failover. Python's client retries until its timeout before it says so.

**What is left.** `after` and DynamoDB's keys have no room for a stamp. Scans and local indexes have none either. A new build
knows nothing of moves from before its scan, so it refuses another leader's stamp. A cursor from before a shard's first move has
none, and passes there. `TestAWalkByAfterNoticesARowThatItsTokenMovesBehindIt` is the expected failure.
