# An old floor stopped a page of 20 rows beside a stalled shard

**Found by** an outside test of 0.2.0, with two of nine nodes down.

**How it showed.** A merchant had 20 open orders. Another 300 came and were closed. When a base shard then stalled, 8 of 8 pages were `unavailable`, while those of a merchant without such a rush were served.

**Cause.** A floor never fell. So the older rows stayed below it after the head had emptied, and were checked at their source.

**Fix and cost.** [Floors are deleted](../indexes/floors.md#deleted).

**Test.** `TestTheOldestRowsOfABusyValueAreShownBesideASilentSource`.
