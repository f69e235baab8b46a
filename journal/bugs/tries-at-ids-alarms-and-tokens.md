# Open: tries at refused ids, false alarms and growing tokens

## A failed assertion in Apply stops every replica's node

An index can be recomputed. So a trial recovered from the panic in an index shard's `Apply`, and marked the shard as lost, which
has it rebuilt. Then one assertion at a time was made to fail always, under the scenarios.

| False assertion | Outcome |
|---|---|
| A build meets a cutover only once every source has been scanned | The leader panicked in `sourceAt`, with an index out of range. |
| A feed has its changes in order | The leader panicked, since its next feed left a gap. |
| A value has the claim of at most one record | It panicked all the same, since that check also runs outside `Apply`. |
| A unique value is never spread | No verdict: a test that needs a spread ended the run. |

A leader has built on its commands before they apply, so skipping one only moves the stop. A table's shard cannot be recomputed
at all. The trial was dropped. What might work is to note the shard on disk before stopping, and to start without that replica.
That would save the node's other shards, and has not been tried. `TestALoggedCommandThatFailsAnAssertionStopsNoNode` is expected to fail.

## A right caller's own request id is refused

[The general case has no fix](bug-slow-nodes-refuse-own-ids.md). Two of its forms rest on constants, and each got a trial.

| Trial | Outcome |
|---|---|
| Take ids that are five minutes ahead, in place of 15 s. | A dropped table's name is held until its last id's time, so `TestLaterTablesRefuseJustTheIDsThatCameEarly` gave up waiting for the next table. That stops all writes, where now only own ids are refused. |
| Refuse a table's changes as `overloaded` while 1,024 of its outcomes are young, so that none of those is forgotten. | The other admin is then refused as `overloaded`, and cannot even draw another id. `TestAKeyIsRevokedOnceWhateverAnAdminOfTheClusterDoes` failed too. |

A limit for each account would need the account in each stored outcome, and was not built. The 2,048 early ids of a dropped table got no trial.

## A session's token grows with dropped tables

Any dropped table may be restored under its name. A session that wrote to it must then be refused, since its write may be
missing, and one that never did must be served. So the token must tell exactly which names it wrote to, and no string of
bounded size does that for every set of names. A summary, such as the highest dropped id, would refuse valid queries.

To keep only the name of such a table is not safe either: a restore of directories can undo the drop, and only the positions
then show a lost write. This is reasoning, and nothing was built. `TestASessionsTokenDoesNotGrowWithDroppedTables` is expected to fail.

## What else is left of rights and floods

These are arguments, and nothing was built for them.

| Limit | Why it stays |
|---|---|
| A flood of handshakes ends one from its own address. | Until its handshake is over, a caller has shown only its address and a greeting, and the flood's are the same. With bounded room, some must be ended or not let in. |
| A hundred busy keys can have one try of another refused. | Equal shares of bounded memory are smaller than the largest call once there are enough keys. [Turns and loans](bug-work-beside-many-keys.md) let the retry through. |
| A node's certificate can forge writes. | Any node may lead any shard, and its followers take its log as it comes. To doubt it, each caller would have to sign its writes, which is a new protocol. |
| The audit log is lost with its disk, and only counts a flood's refusals. | A give-up must be recorded while the catalog is down, so to replicate the log is a new service. To write each refusal would let strangers fill the disk. |
