# Two bad copies outvoted a good one

**How it showed.** The leader's state was altered, and before any check it sent a snapshot to the third replica. The next check found two against one, and rebuilt the only right replica from the wrong ones.

**Cause.** A snapshot has its sender's errors, and still counted as a second witness. Only a snapshot *during* a [dispute](bug-no-checksums-agree.md) was ruled out.

**Fix.** A state names the replica that stored it, so one that loads another's knows where it came from, also after a crash. It says so with each checksum, until all voters have agreed on all of it (`consistency/copies.go`).
Voters that share a source count as one, and those that agree must still outnumber all the others. Otherwise the shard is in dispute, and `replicas verify` names the copies.

**Tests.** `TestAStateThatWasCopiedBeforeACheckDoesNotOutvoteTheRightOne`, `TestCopiesOfOneStateAreOneWitness`, `TestACopyIsAWitnessOnceAllOfItHasBeenAgreedOn`.
The operators of the simulation and of chaos now trust a replica when a verdict names copies.

**Cost.** From a snapshot until the next whole check, a difference in the third replica stops the shard until an operator acts. It looks exactly like the case above. `replicas verify` after a rebuild or a move ends that time. Format 3 has five more fields.

**What no check mends.** A replica that is wrong still serves until it is found. Damage to a disk is caught by the checksums of its blocks, so this takes a fault of memory or a bug, after which the node says false things in good faith.
Only comparing every answer and every write's result on a majority before giving it would catch that at once. That is Byzantine agreement, and the promises assume that nodes do not lie. `--check-interval` bounds the time.
If all right replicas are moved away within it, nothing is left to compare with.
