# The catalog dated promotions and drops by one wrong clock

**Who found it.** A tester, by reading, after [the same mistake with tokens](bug-one-clock-swallows-a-token.md). We showed it in the catalog's own tests, and not on real processes.

**How it showed.** A leader whose node had just started with a clock an hour slow dated these an hour early.

| What | Who relies on the date |
|---|---|
| A promotion | The tables refuse the request ids up to then, which the other cluster may have decided. |
| A demotion | A follower tells a stale backup by it. |
| The end of a drop | The next table of the name refuses earlier tries, and a backup ends the table there. |
| A new table beside a backup | A restore tells by it whether the table existed. |
| A cut that a standby has reached | The lag of its indexes |

**Cause.** The cluster's time is a node's own until it has been told. Only holds, and changes of tables that have one, waited for that.

**Fix.** These wait too. The catalog's other uses need not: a wrong time only has a change's request id refused, or misdates a note of progress until the next.
To have every change wait would hold up revocations and drains, which need no date.

**Cost.** After such a start, or a pause of over 3 s, they wait for the vote on the time. That takes two heartbeats, or up to 7 s if a node is silent.

**Test.** `TestALeaderThatHasOnlyItsOwnClockDatesNothingThatOthersRelyOn`, whose five cases failed without it.
