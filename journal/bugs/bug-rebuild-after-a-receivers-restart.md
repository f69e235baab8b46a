# A rebuild started again if its receiver restarted

**How it showed.** The README admitted it. In the simulation a follower that had two thirds of a shard had none of it after a restart, so a node that restarts more often than a copy takes would never get one.

**Cause.** Nothing durable named the space that was being filled, so the next start deleted it as an orphan.

**Fix.** The replica's meta names it, and a start hands it back to the receiver unless it has a position, which would make it a state. The next sender compares every block that is there, as after an election, so nothing rests on what the crash left.
Only a start does this, and not a replica that is opened anew in the same run, whose part may be about to be deleted. The table that was being written, 32 MB at most, is sent again.

**Tests.** `TestARebuildResumesAfterItsReceiverHasRestarted`, and the checksums of every schedule.

**Cost.** A field in the replica's meta, in format 3. A part that nobody resumes stays on disk for ten minutes after a start, unless the disk fills.
