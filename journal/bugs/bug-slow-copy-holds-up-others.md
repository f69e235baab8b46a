# Copies to a slow node held up those to all others

**Found by** the reading of the code. A lane sent two snapshots at a time, and both could be to one very slow node.

**Fix.** A node that is getting none from a lane may have one besides, up to four in all. Their reads still take turns, and they share one window of chunks.

**Test.** `TestCopiesToOneFollowerLeaveRoomForAnothers` was an expected failure.

**Cost.** A lane may keep four states open, where it kept two. Three slow nodes can still take all places.
