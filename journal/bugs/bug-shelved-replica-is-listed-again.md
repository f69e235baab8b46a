# A shelved replica was overwritten when its id was listed again

**How it showed.** The restore fuzzer found it (seed 807707 at `86392d5a`, and before). A node got a backup on which a replica was shelved, in a history that the cluster had left. The live history still listed that replica.
The node made it anew, and the shelved records were gone, though `extract` should have got them.

**Cause.** A replica that is shelved as it leaves keeps its id, and the new log had the same one.

**Fix.** The shelved one first moves to an id of its own, in the same write to the log (`vacate` in `replica/listing.go`).

**Test.** `TestAShelvedReplicaIsKeptWhenItsIDIsListedAgain`. The seed passes with the fix.

**Cost.** None.
