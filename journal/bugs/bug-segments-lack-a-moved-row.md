# The segments of an inexact scan lack a row that has just changed its value (open)

**Found by** a tester. 0.2.0 reads segments in the same way.

**How it showed.** Twenty records went from one merchant to another, whose index shard was 0.5 to 1 s behind. An `inexact` scan in one segment had all twenty.
The two segments of a scan at the same moment had none, and no page said `inexact`. That was so five times of five. The guide allowed it only beyond 2 s of lag.

**Cause.** A page looks back for rows that have left, but only within its segment. The old segment drops a row whose new value lies outside it, and the new one has yet to hear of the row.

**Weighed, and not built.**

| Way | Why not |
|---|---|
| The old segment keeps the row. | It would be in two segments whenever the new shard has heard of it, which is nearly always. |
| Each segment asks every shard for the rows that have left for it. | Segments are there to avoid asking every shard for each page. |
| Each page first catches up with all of the table's shards. | One that is down would stop the scan, and each page would take a call to every one. |
| Every page of a segment says `inexact`. | It adds nothing to what the caller asked for, and brings no row back. |

The guide now states the limit. The pages' `lag_ms` bounds it, and a scan without `inexact` has every row.

**Test.** `TestTheSegmentsOfAnIndexHaveARowThatHasJustChangedItsValue` is an expected failure.
