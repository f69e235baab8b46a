# Three faults in a table that is made again (one is open)

**How it showed.** [An attack](attack-clients-and-clocks.md#a-third-round-tables-that-are-made-again) found a stale version that passed, a retry that took effect a second time, and right callers' own ids that were refused for 3.5 minutes.

**The cause.** A table that a restore had emptied handed on no ids, and the next one knew by those that it followed another. A shard that was given up was held to have taken only the ids that a clock of the present agreed with. And the ids that one fast node had taken lie in the next table's future.

**The fix.** A dropped table always hands on some time, and a shard that was given up all that any clock may have had it take.
The third is open. To refuse the fast node's ids again would have right callers refused whenever most nodes are slow, which was worse. To have the name wait would stop all writes for those minutes, and not only some.

**The test.** `TestAVersionOfAnEmptiedTableDoesNotPassInTheNext` and `TestARetryFromAFastMachineThatIsLostDoesNotReachTheNextTable`. `TestOneFastMachineCostsTheNextTableOfItsNameNothing` is expected to fail.

**The cost.** After a whole shard was given up, the next table of the name refuses callers' own ids for five minutes. The clients draw theirs again.
