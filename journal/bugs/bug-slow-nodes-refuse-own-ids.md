# Slow nodes refused the ids that a right caller draws itself

**How it showed.** Most nodes' clocks were over 15 s slow, and a caller with a right clock gave its own `request_id`. The write was `invalid`.

**Cause.** To a shard that is the same as right nodes and a fast caller. If it took a fast caller's ids and later forgot them, it would refuse right callers when that time came.

**Fix.** Results are kept for ten minutes anyway, so an id that is less far ahead has passed by when it expires. A shard now takes an id that any node's clock agrees with, up to five minutes ahead of the cluster's time.
It holds back the expiry of times that are so near, whatever the retention. Safety reads no clock, as before.

**Tests.** `TestARightCallersOwnIDIsTakenThoughMostNodesAreSlow`, `TestAFastCallerThatOneNodeAgreesWithCostsOthersNothing`, `TestOneClockThatIsAheadIsBelievedOnlyForMinutes`.

**Cost.** If it is the one node and its caller that are fast, and their table is dropped and created again within those minutes, the new table [inherits those ids](bug-tables-that-are-made-again.md), and beyond 2,048 of them refuses callers' own ids of their times.

## Open: what no store of bounded size can do

Ids are random, so telling any n that were used from fresh ones takes some bits for each. A store of bounded size must therefore forget ids, and must then refuse fresh ones of their times, or let a late try take effect twice.
It cannot ask the caller either, who may send one id again at any time. Three cases follow.

| The nodes see | If they took the id | |
|---|---|---|
| Callers and a few nodes that are far ahead | Those may be the wrong ones. Their ids would have to be kept until that time comes, which is any number for any time. | Most nodes are over five minutes slow. |
| Callers that are ahead of every node | The same, but for the first ten minutes. A drop ends even those, since it frees the table's disk and hands on only spans and a few ids. Any one caller with a wrong clock could then have right ones refused. | All nodes are over 15 s slow. |
| Ids of times that they have forgotten | It may be a late try of a write that was made. Clocks that were fast and are put right look like right ones that are set back. | [All clocks were fast](bug-39-clocks-set-right.md) by more than the retention. |

A quota of early ids would only put the first refusal off, by minutes under load. The same count holds for the catalog, which keeps 4,096 outcomes: an admin who makes more in a minute has the own ids of that table's other admins refused (`TestATablesAdminHasNoChangeOfItsOtherAdminsRefused`, expected to fail).

Two limits were weighed for the catalog, by reasoning alone. If it refused changes while its oldest outcome had a time that is yet to pass, one table's admin could stop the changes of all tables.
If it limited each account, one key could leave an id that is 55 s ahead, and the ordinary changes of other keys would still push that out.

Each refusal writes nothing, and names [a time that will do](bug-39-clocks-set-right.md). Our clients, commands and nodes draw again by it.
`TestARightCallersOwnIDIsTakenWhateverTheNodesClocksSayOrHaveSaid` shows the three cases, and is marked as expected to fail.
