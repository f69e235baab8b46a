# A restore went on without the node that had the latest backup

**Found by** the test of recovery, on real processes of 0.1.0. The release before it kept these writes.

**How it showed.** Ten nodes were restored from backups of different ages, and adopted. The node with the latest booted 15 s late. The catalog had gone on, so that node's store was set aside. After the `give-up` that `status` offered, 30 of 40 confirmed records were not found.

**Cause.** The canvass [did without a tenth of the nodes](../recovery/dark-machines.md). We had argued that only block-exact snapshots could make that wrong, but an adopted backup is the same as one, and adopting is the documented way to restore.

**Fix.** The canvass awaits every node that may know better (`catalog/agent/awaited.go`). A mark left by `adopt` would have kept power cuts as they were, but would not have covered snapshots.

**A fix that we undid.** A node that is given up and holds nothing is awaited again at every power cut, until it is drained. We stopped awaiting it, which ended that outage. But `TestARestoredPairWaitsForAListedNodeThatHasLaterWrites` then failed: the node returns and takes writes, and the others are restored to when it was empty. With snapshots, their disks are the same bytes as after a plain power cut, so no rule can tell the two apart, and waiting saves those writes. Draining the node unasked would have the same risk under another name. [A drain for good](bug-given-up-empty-node-is-awaited.md) has no such risk, and came later.

**Cost.** One machine that does not come back from a power cut of the catalog's machines stops every shard until one `give-up`, in a cluster of any size.

**Tests.** `TestARecoveryPollHearsAMachineThatIsSlowToBoot`, `TestARecoveryPollWaitsForEveryNode`, `TestAMachineThatDiesInAPowerCutIsAwaitedUntilOneGiveUp`, `TestARecoveryPollWaitsForANodeThatIsGivenUpAndEmpty`, S4 of `test/outside`, and `model/dark.pml`. They replace the tests that demanded the old rule. In the tests of sign-ups beside a stalled shard, the machine now goes dark just after it has answered the catalog.
