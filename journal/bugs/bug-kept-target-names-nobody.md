# Status did not name the node that a kept target waited for

**How it showed.** In an attack on [the rule that a replica keeps its target](bug-52-full-disk-and-dead-node.md) when its process restarts. The only node with the last writes was dead, and the shard rightly waited.
Before the restart `status` named that node and the `give-up`. After it, it said only that the shard had no leader.

**Cause.** A replica that is catching up named only the voters that had reported a longer log, and the restart had taken their answers.

**Fix.** While it has not reached the kept target, it also names the voters that are down and have not answered (`rejoin.WaitingFor`).

**Test.** `TestAReplicaThatRestartsWhileCatchingUpKeepsItsTarget`.

**Cost.** None.
