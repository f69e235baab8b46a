# A catalog that had been given up and dropped began an era

**How it showed.** `TestShelvedReplicasOutlastRestartsAndTheirRecordsCanBeHad` failed in 3 runs of 75 on a busy machine, during a check of changed tests. Two of the catalog's three nodes had crashed and been given up. When they returned, the cluster forked, and both sides stopped serving. In the simulation a live node also set its store aside.

**The cause.** A replica withdrew only if its node's view marked it as a member that is given up. These two took a later view, which had dropped them. So they elected a leader, which found its node's view ahead of its log, and began an era on that.

**The fix.** A normal replica of the catalog also withdraws if the view lists it as written off. That is the same word, heard later. It was not modelled.

**The test.** `TestAMajorityOfTheCatalogThatWasGivenUpAndDroppedBeginsNoEra`.

**The cost.** None.

At first a last copy that had rightly gone on after a restore withdrew too, and the catalog began anew in the same term (random restore 905983 at `921c2e61`). A voter that a restored group needed did likewise (906433 at `ba810999`). So one that has recovered under such a view notes that, in format 3, and stays (`TestALastCopyOfTheCatalogDoesNotWithdrawForAnOldGiveUp`).

## What is left

A table's replicas [now withdraw in the same way](bug-given-up-majority-returns.md). But two that have heard nothing still elect a leader, and that breaks P1. In the simulation two that returned without a reboot, and reached only each other, denied a record that the shard had acknowledged since.
They also acknowledged a write, which was shelved once the links were mended. `TestATablesMajorityThatWasGivenUpServesNobody` shows both, and is expected to fail. After a power cut of the two, the wrong read does not show.

The test has two cases. In one the pair's views list them as written off, and that passes. In the other they have heard nothing, and are like nodes that were given up while they were only cut off, against which the guide warns.

This was later [fixed](../recovery/long-absence.md) for nodes that were really off, and both cases of the test pass.
