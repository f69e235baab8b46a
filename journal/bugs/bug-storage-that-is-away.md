# Read errors that outlasted ten seconds stopped a cluster for good

**How it showed.** An independent test of a fix made reads fail on every node for 16 to 40 s, in 5 runs of 5. No byte was harmed, but no shard had a leader afterwards, and `extract` found nothing.

**Cause.** After ten seconds a start took all that it could not read for lost, and a repair is not taken back.

**The first fix guessed.** A start tried the first byte of some 64 files of the log, and as many of the data. While more than one failed, the disk was away rather than damaged, and the node waited.
An outage that began after that look, or spared the first bytes, was still damage after ten seconds. And a node that waited showed as up, so that `give-up` refused it.

**The rule now: an I/O error is never damage.** No number of tries tells a bad sector from storage that will be back.

- At a start, a failed read is tried again each second, without end, below the log and the engine (`reread`). The log, the engine and the directory also return such an error as it is, where they used to note a gap, salvage, or take the second copy.
- A failed read in a running node restarts it. The engine notes the file, and the next start reads all of it first. Otherwise a node with a bad sector in a table would serve, meet it again and restart, over and over.
- A node that waits answers no inspection. So `status` shows it as down, and `give-up` takes it.
- `extract` copies a store with zeros for the sectors that it cannot read. It used to fail there, which mattered less while a node would salvage.

**How the wait heeds SIGTERM.** The obvious way is to return an error from the read. But a salvage that is under way steps over whatever it cannot read, so that error could cost a space after all. The process exits from within the wait instead, which is a crash, and every repair bears those.

**Found on the way,** by reading: a `stat` that failed made the identity look absent, and the directory new.

**Cost.** One bad sector now costs a whole node's refill, where it cost one replica's.

**Tests.** `TestNodesOutwaitTheirDisksAndAreDownMeanwhile`, `TestNoFailedReadOfTheLogIsTakenForDamage`, `TestABadSectorIsNoDamageButKeepsTheEngineFromOpening` and `TestACopyLacksOnlyTheSectorThatCannotBeRead`. They inject the errors above the kernel.

**Why the cost stays.** Any rule that takes a lasting read error for damage is a guess of the kind that failed above. The safe way is to serve the other replicas and keep only the unreadable one waiting.
But all replicas share one Pebble, whose compactions would fail at that table for as long as it is there. [A try](tries-at-sectors-copies-and-memory.md) showed that. `TestABadSectorCostsOnlyItsOwnSpace` is an expected failure.
