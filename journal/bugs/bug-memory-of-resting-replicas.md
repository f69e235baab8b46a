# Shelved and idle replicas held memory that nothing counted

**Found by** the test of a node's limits.

**How it showed.** A given-up node that returned took 506 MiB with `--memory 128MiB`. Idle nodes with 1,472 shards kept 299 MiB of 256.

**Cause.** A shelved replica kept its whole Raft log, which each trim read into memory and wrote again. Each space kept its buffer of pending writes, of up to 128 KB, and each log the largest index that it had ever needed.

**Fix.** A replica applies all that is committed before it is shelved, and its log then forgets that like any other. Passing its applied index was not enough, since a replica is mostly shelved just after a start. The buffers of pending writes are borrowed from a pool until the commit. A log gives up capacity beyond eight times its use.

**Rejected.** To move a log in bounded pieces: an entry's record replaces all later ones, so a crash between two pieces would cut the log short.

**Tests.** `TestAShelvedReplicaKeepsOnlyTheEntriesThatItCouldNotApply`, `TestASpaceKeepsNoBufferBetweenItsCommits`.

**Cost.** One use of a pool for each commit to the engine, which holds up to 24 KB of writes. A lane pauses while it replays a replica that it shelves.
