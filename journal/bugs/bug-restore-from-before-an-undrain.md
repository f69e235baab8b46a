# Disks from before an undrain go on without that node's writes (open)

**Who found it.** A reading of the canvass.

**How it shows.** A node is drained, the others' disks are copied, and it is undrained and takes a write. The copies are started
while it is off. They serve at once, without the write.

**Cause.** The canvass does not await a node that its view has as drained and empty.

**The attempt,** in commit `386443a3`, awaited that node until it was given up too. It saved the write, and passed 60 schedules and
60 random restores. Two tests that demand service without such a node had to be changed.

**Why it was undone.** The released way to remove a machine is to drain it and switch it off. Every cluster that had done so would
have stopped at its next power cut, until an operator came. And the loss would have stayed. If a new node takes the undrained one's
part, the old disks have the same bytes and hear the same, and now list nobody who has the write. So no wait helps there.

**To refuse the undrain** of an empty node leads to that very history, since the machine then joins as a new store.

**Awaiting it only until the catalog has seen it go** would save the write if the node ran when the copies were made. But a power cut just after it is switched off would then stop the cluster, and copies from while it
was off would lose the write as before. We did not build that. The fault model had said that waiting does not help here. It now says that it would, and that we choose not to wait.

**Test.** `TestSnapshotsWaitForANodeThatCameIntoUseSince` plays both histories from the same snapshots, and both are expected to fail.
