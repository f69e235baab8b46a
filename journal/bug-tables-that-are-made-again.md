# Three faults in a table that is made again (one is partly open)

**How it showed.** [An attack](attack-clients-and-clocks.md#a-third-round-tables-that-are-made-again) found a stale version that passed, a retry that took effect a second time, and right callers' own ids that were refused for 3.5 minutes.

**The cause.** A table that a restore had emptied handed on no ids, and the next one knew by those that it followed another. A shard that was given up was held to have taken only the ids that a clock of the present agreed with. And the ids that one fast node had taken lie in the next table's future.

**The fix.** A dropped table always hands on some time, and a shard that was given up all that any clock may have had it take.
For the third, a dropped table hands on the ids that are over 15 s ahead one by one, as digests of 8 bytes, and only the others by their times (`idtime/early.go`). The next table refuses just those.

**The tests.** `TestAVersionOfAnEmptiedTableDoesNotPassInTheNext`, `TestARetryFromAFastMachineThatIsLostDoesNotReachTheNextTable`, `TestOneFastMachineCostsTheNextTableOfItsNameNothing` and `TestLaterTablesRefuseJustTheIDsThatCameEarly`.

**The cost.** New fields in format 3. After a fast clock, a table's entry in the catalog has up to 16 KB more.

## What is left

Each of these tests is expected to fail. The clients draw their ids again, so only callers' own are refused.

- **Over 2,048 early ids.** The earliest then go by their times, for up to five minutes. Any number may have been taken, a drop must free their disks, and [no bounded summary](bug-slow-nodes-refuse-own-ids.md) tells them from new ones.
  To refuse a fast node's ids in the first place would have right callers refused for as long as most nodes are slow, which was worse. To have the name wait would stop all writes, and not only some.
  `TestAFastMachineThatWroteMuchCostsTheNextTableOfItsNameNothing`.
- **A shard that was given up whole.** Take two histories. In one its machines boot with fast clocks after their last heartbeat, take an id, and are lost. In the other they are just lost. The rest of the cluster
  sees the same, and when that id comes it is a retry in the first and new in the second. So for each time the next table either refuses right callers or may repeat a lost write, and nothing that the catalog could log would help.
  It refuses for five minutes, which covers every id that a node takes once it has been told the cluster's time, unless half of the clocks were further ahead.
  `TestAShardThatIsGivenUpCostsTheNextTableOfItsNameNothing` and `TestARetryFromLostMachinesThatWereAnHourFastDoesNotReachTheNextTable`.
