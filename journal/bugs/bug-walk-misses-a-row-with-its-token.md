# A walk missed a row that had moved, even with the token of that write

**Who found it.** The list of known bugs (A9), and an expected failure of the scenarios.

**How it showed.** A write took a row from ahead of a cursor to behind it. The next page had its token, succeeded, and lacked the
row, as the page before did.

**Cause.** Each page was right by itself, and nothing connected one with the next.

**Fix.** From data format 5 that page fails with `not_current` (`query/crossings.go`). A leader remembers 1 MiB of the rows that
have moved within their values, and a cursor says when its page was read, by which leader, and with which tokens. An index whose
sort fields never change, as in the main job, has the same cursors as before and refuses no walk. Putting the row into the next
page was weighed and not built, since it breaks the order. A row that moves ahead still comes twice, as P3 and P5 demand.

**A failed try.** The first version also refused a page if a move might have been forgotten, by one replicated bit and 256 hashes
of values. It missed no row in 60 seeds, half of them with failovers. But the test of the data showed that 10,000 updates of other
merchants, in about a second, ended a session's walk in which no row had moved. So only a remembered move counts now.
That test found two more faults. A flag for the stamp made 0.1.0's `query` command mistake a cursor's direction, so the first byte
is as it was. And a spread value refused about 1% of second pages for a move that the first had shown, so its stamp now has the time
of the page's end (`TestAMoveThatABucketAwaitedForOnePageDoesNotFailTheNext`). A move during that page, or within one
network delay after it, can so go unnoticed.

**Tests.** `TestAWalkWithTokensHasEveryRowThatTheyMoveOrFails`, `TestAWalkThatMissesNothingGoesOn` and
`TestAWalkOutlastsMoreMovesOfOtherValuesThanItsShardRemembers`.

**Cost.** Where sort fields do change, a cursor is 32 characters longer. A session that writes between two pages can be refused
for another's earlier move at the same shard, since its token stands for that too.

**What is left.** A move is missed silently once it is forgotten (`TestAWalkWithATokenNoticesAMoveFromBeforeAFailover`). `after`,
DynamoDB's keys, scans and local indexes have no stamp. Both tests are
expected failures.

**Since then.** [Exact walks](../indexes/exact-walks.md) have replaced this fix.
