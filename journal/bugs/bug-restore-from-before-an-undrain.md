# Disks from before an undrain went on without that node's writes

**Who found it.** A reading of the canvass.

**How it showed.** In the simulation a node was drained, the others' disks were copied, and it was undrained and took a write.
The copies were started while it was off. They served at once, without the write.

**Cause.** The canvass did not await a node that its view had as drained and empty, although a drain can be undone.

**Fix.** It awaits that node until it is given up too. Such a store [stays empty for good](bug-given-up-empty-node-is-awaited.md).

**Other designs.** To refuse the undrain of an empty node only moves the loss: the machine joins as a new store, of which old
disks know nothing. To stop waiting once the drained node is off would miss backups that are made during its maintenance.

**Cost.** To remove a machine takes a `give-up` after the drain, as it already did with certificates. Whoever leaves that out
finds the cluster waiting after the next power cut. `drain` and `status` say so beforehand, and one give-up ends it.

**Tests.** `TestSnapshotsWaitForANodeThatWasUndrainedSince` was an expected failure.
`TestAPowerCutWaitsForADrainedNodeOnlyUntilItIsGivenUp` is new. `dark.pml` breaks under `-DNO_AWAITING_DRAINED`, and the planted
bug is `canvass-skips-the-drained`.

**Changed tests.** `TestADrainedMachineOfALostHistoryReturnsHarmlessly` demanded service without that node, and now gives it up
first. `TestACanvassAwaitsAnEmptyNodeThatIsInUse` and the simulated operator's `isAwaited` follow the new rule. So random restores
now also keep a drained node that knows better silent, which they used to spare.
`TestShelvedReplicasOutlastRestartsAndTheirRecordsCanBeHad` staged its loss by this very bug. It now gives that node up, and demands the same.
