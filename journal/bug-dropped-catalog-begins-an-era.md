# A catalog that had been given up and dropped began an era

**How it showed.** `TestShelvedReplicasOutlastRestartsAndTheirRecordsCanBeHad` failed in 3 runs of 75 on a busy machine, for the developer who was checking changed tests. Two of the catalog's three nodes had crashed and been given up. When they returned, the cluster forked, and both sides stopped serving. In the simulation a live node also set its store aside.

**The cause.** A replica withdrew only if its node's view marked it as a member that is given up. These two took a later view, which had dropped them. So they elected a leader, which found its node's view ahead of its log, and began an era on that.

**The fix.** A normal replica of the catalog also withdraws if the view lists it as written off. That is the same word, heard later. It was not modelled.

**The test.** `TestAMajorityOfTheCatalogThatWasGivenUpAndDroppedBeginsNoEra`.

**The cost.** None.

**What is left.** A table's replicas in that state may still elect a leader, until they hear from a member.

At first a last copy that had rightly gone on after a restore withdrew too, and the catalog began anew in the same term (random restore 905983 at `921c2e61`). A voter that a restored group needed did likewise (906433 at `ba810999`). So one that has recovered under such a view notes that, in format 3, and stays (`TestALastCopyOfTheCatalogDoesNotWithdrawForAnOldGiveUp`).
