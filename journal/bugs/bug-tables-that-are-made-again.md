# Three faults in a table that is made again (one is partly open)

**How it showed.** [An attack](../testing/attack-clients-and-clocks.md#a-third-round-tables-that-are-made-again) found a stale version that passed, a retry that took effect a second time, and right callers' own ids that were refused for 3.5 minutes.

**The cause.** A table that a restore had emptied handed on no ids, and the next one knew by those that it followed another. A shard that was given up was held to have taken only the ids that a clock of the present agreed with. And the ids that one fast node had taken lie in the next table's future.

**The fix.** A dropped table always hands on some time, and a shard that was given up all that any clock may have had it take.
For the third, a dropped table hands on the ids that are over 15 s ahead one by one, as digests of 8 bytes, and only the others by their times (`idtime/early.go`). The next table refuses just those.

**The tests.** `TestAVersionOfAnEmptiedTableDoesNotPassInTheNext`, `TestOneFastMachineCostsTheNextTableOfItsNameNothing` and `TestLaterTablesRefuseJustTheIDsThatCameEarly`.

**The cost.** New fields in format 3. After a fast clock, a table's entry in the catalog has up to 16 KB more.

## What is left

This test is expected to fail. The clients draw their ids again, so only callers' own are refused.

- **Over 2,048 early ids.** The earliest then go by their times, for up to five minutes. Any number may have been taken, a drop must free their disks, and [no bounded summary](bug-slow-nodes-refuse-own-ids.md) tells them from new ones.
  To refuse a fast node's ids in the first place would have right callers refused for as long as most nodes are slow, which was worse. To have the name wait would stop all writes, and not only some.
  `TestAFastMachineThatWroteMuchCostsTheNextTableOfItsNameNothing`.

## A shard that was given up whole

Take two histories. In one its machines boot with fast clocks after their last heartbeat, take an id, and are lost. In the other they are just lost. The rest of the cluster
sees the same, and when that id comes it is a retry in the first and new in the second. So for each time the next table either refuses right callers or may repeat a lost write.

The first answer was to refuse for five minutes. That had both faults: right callers were refused, and a write from clocks that were an hour fast was repeated.
A table's id in each retry would not do, since a caller whose first reply was lost does not know it.

**So there is no next table.** From data format 4 on such a drop retires the name, and creating it is `invalid`. The catalog keeps the whole name, not the hashed slot that other names share.
It costs an application a new name after it has lost every copy of a shard. Until the cluster's format rises, the five minutes apply.
`TestATableThatLostAWholeShardRetiresItsName` replaces three tests of the next table. The rule only refuses, and was not modelled.
