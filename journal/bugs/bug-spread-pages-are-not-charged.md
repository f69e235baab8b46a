# A spread value's pages held memory that nobody was charged for

**How it showed.** On nodes of 256 MiB, 100 queries with a filter of 200 KB, of a value spread over 256 buckets, took a node past 1,500 MiB. 8,000 small ones took it to 415, and another key's puts took 3 s.
Pages of 390 KB rows in [320 buckets](bug-27-spread-value-with-large-rows.md) took it to 425 and 486, and another key's puts timed out.

**Cause.** A page was charged only for the fields of the rows that it had. It was not for their keys, for its calls, or for the 64 copies of its query that those made. Nor did the buckets charge those copies.

**Fix.** A page is charged for all of that before it asks, and asks fewer buckets at once if its query is large, or once their rows have proved so. A node charges the large requests that other nodes make for an account,
and a full link drops them before it drops anything of the cluster's own. The answers are [paced and charged](bug-costly-reads-keep-the-lane.md).
The three attacks then peaked at 259, 230 and 359 MiB, in one run each.

**Tests.** `TestASpreadValuesPageIsChargedForItsCallsAndSendsFewCopiesOfALargeQuery`, `TestFewBucketsAreAskedAtOnceWhenTheirRowsHaveProvedLarge`, `TestAPageIsChargedForItsKeys`, `TestLargeRequestsBetweenNodesAreChargedAndDoNotFillALink`.

**Cost.** A spread of over 33 buckets takes one more round trip, and a query of over 12 KB or large rows several. An account has fewer such pages open before it is `overloaded`: on a node of 256 MiB about 100 of width 256, or 1,000 of width 8.
One page of 390 KB rows in 320 buckets is answered on such nodes. Three of one key at once are nearly always `overloaded`, as they were before.
