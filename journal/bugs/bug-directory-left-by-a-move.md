# The directories that a move had left became the cluster

**Found by** the test of recovery. After a move and a power cut the machines mounted their former volumes, and denied 20 of 40 confirmed records.

**Cause.** A copy changes nothing in its original, which stays the directory of a stopped node.

**Fix.** A move has a new step, `ledgerline disown`, which marks the original as a copy. That alone left the first script failing, since it moves by a plain copy.
So the machine also keeps a note. A copy's birthmark describes its original's, and goes on doing so through restarts. Once the copy has caught up, or is started after `adopt`, a file named after that description goes to the user's state directory.
A birthmark that has such a note counts as a copy's. A note at the copy's first start would have been simpler, but a copy that is started by mistake must leave its original as it is.

**What is left.** A move without `disown`, whose original is then started on another machine or in a new container, or was copied while it ran. Those nodes read exactly what they would if they had been backed up in turn and then lost power, and that must go on. `TestAnOriginalThatNobodyHasDisownedIsACopyOnAnotherMachine` is expected to fail.

**Tests.** `TestADisownedStoreIsACopyUntilItIsAdopted` and `TestAnOriginalIsACopyOnceItsCopyHasTakenItsPlace`. `TestACopyStaysOneUntilItsOriginIsSet` had demanded that the original stays its node's own, and no longer does.

**Cost.** One more command in a move, and up to 1,024 empty files outside the node's directory. After a rehearsal on adopted copies of stopped nodes, on the same machines, the originals need `adopt` too.
