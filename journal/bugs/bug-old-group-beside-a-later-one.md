# After backups of uneven age an old group went on beside a later one

**How it showed.** Every replica had moved twice. One node was set back to the first group, and another to the second. In 7 simulated runs of 12 each led alone, and writes were lost that a running node had.

**The cause.** A replica in doubt asked its own voters and the catalog's members. The group in between was neither, and the members were empty.

**The fix.** If the catalog has dropped one of its voters, a replica in doubt asks every listed node for whatever it has of the shard.

An attack on that found two more ways to the same loss. The latest backup was a learner's, which answered and was not fetched from. Or the shard was back on its first members, so that nothing showed the group to be out of date.
A learner that answers now counts, and the plan names the last replica that was removed.

**The test.** `TestAnOldGroupDoesNotGoOnBesideALaterOne`, `TestADroppedLearnersBackupIsFetchedFrom`, `TestThePlanNamesTheLastReplicaThatWasRemoved`, and the scenario `replica-that-has-come-and-gone-is-asked-after`.

**The cost.** Such a shard waits for every listed node that is not drained, as the catalog does. A field in a shard's plan, in format 3. [The rule has since been made exact](bug-later-group-on-drained-nodes.md).
