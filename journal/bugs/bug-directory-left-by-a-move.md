# The directories that a move had left became the cluster

**Found by** the test of recovery. After a move and a power cut the machines mounted their former volumes, and denied 20 of 40 confirmed records.

**Cause.** A copy changes nothing in its original, which stays the directory of a stopped node.

**Fix.** A move has a new step, `ledgerline disown`, which marks the original as a copy. Without that step the loss remains: the left files are exactly those of a cluster that was backed up in turn and then lost power, and that must go on. So the first script still fails, and a copy of it has the step added.

**Test.** `TestADisownedStoreIsACopyUntilItIsAdopted`.

**Cost.** One more command in a move.
