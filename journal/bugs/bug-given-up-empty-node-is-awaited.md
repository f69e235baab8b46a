# Each power cut waited for a node that was given up and empty

**Who found it.** The test of recovery, on real processes of 0.1.0.

**How it showed.** One machine of four died, its replicas were rebuilt, and it was given up. After a power cut nothing was served
until it was given up again.

**Cause.** A given-up node that returned was filled again. So the disks could be snapshots from before that return, and [not to
wait lost writes](bug-restore-without-the-latest-node.md).

**Fix.** The second history is taken away. From format 5 on, the catalog drains a store that is given up, away and empty. A store
that is given up and drained stays so if it returns, and an undrain is refused. The cost is that such a machine needs an empty
directory. The wait stays until `--away-after`, and wherever the node's return would give the shards a replica or a zone, as among
three nodes. There both histories are still possible.

**Test.** `TestAPowerCutDoesNotWaitForANodeThatIsGivenUpAndAway`, `TestAGivenUpNodeIsEitherFilledAgainOrStaysEmptyForGood`, and
`dark.pml` under `-DRETIRED`. `TestARestoredPairWaitsForAListedNodeThatHasLaterWrites` is unchanged. The expected failure in
`TestAConnectedMajorityDoesNotWait` now has three nodes.

**A changed test.** Restore 23 failed after this fix: a retired machine had returned, another was given up, and two replicas were left on three
running machines. That is the cost above. The simulated operator now gives such a machine an empty disk, as `status` says, and all demands stay.
