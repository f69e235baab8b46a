# New shards counted on a node that was drained

**How it showed.** In running the operating guide: a fourth node was drained and switched off, two of the other three were lost, and `give-up` named them.
The table served, but its unique index was never rebuilt, so logins and sign-ups were refused until another node came. `status` gave no reason.

**Cause.** A drained node stays listed, and counted as one that may yet return. So the survivor was one of two, and no majority to make shards with.
For the same reason a shard that was made beside a dead node could get its third replica on the drained one, in place of the one that would come back.

**Fix.** One rule says which nodes a new shard may count on, and a drained one is not among them (`mayBeFounder` in `catalog/members.go`).

**Tests.** `TestALoneSurvivorDoesNotWaitForADrainedNodeToRebuildAnIndex` and `TestANewShardDoesNotCountOnADrainedNode`.

**Cost.** None.
