# One stalled base shard failed healthy pages, despite the extensions

**Who found it.** Outside tests of 0.2.0, among nine nodes of which two were down.

| How it showed | Cause | Fix |
|---|---|---|
| 28 of 28 merchants without writes lost their pages. | A leader goes on for 600 ms without its followers, and a mark fails after 500. It then had the catalog end its leases, and could never grant again. | It passes a barrier before it asks. |
| In a table of 150 shards, 22 of 23 lost them beside a stalled aggregator. | The quiet sources of a span share a lease. If the catalog refused one of them, the whole span was never extended again. | Only the refused ones leave the span. |
| A close that could not commit stopped its merchant's page. | Its mark was placed although the leader had lost its followers, and only the stalled shard could end it. | No mark is placed while most voters are taken for down. The write waits. |

None changes the rule that `model/extension.pml` checks: the first and the last only delay a step, and the second applies the catalog's answer to each source alone.

**Cost.** An end of leases takes one more round trip.

**What is left.**

- A source that ends its leases with its majority, and stalls before its next grant, still loses all extensions. An end would have to name its index shards.
- A mark that was placed before the loss was noticed stays. If its write was proposed, nobody can tell the outcome. If not, the leader could take it
  back as its term ends, which needs a message of its own. That is not built, and `TestTheMarkOfAWriteThatWasNeverProposedStopsNoPage` is its expected failure.
- It was not run among 36 nodes.

**Test.** `TestASourceWithoutAMajorityEndsNoLeases`, `TestAQuietSourceIsExtendedThoughAnotherOfItsSpanHasEndedItsLeases` and
`TestALeaderThatHasLostItsFollowersMarksNoRow`, which all failed before. `TestAQuietSourceThatHasEndedItsLeasesSharesNoExtension` catches the planted bug of the second.
Its first form did not: by the time that it looked, the sources had left the span anyway.
