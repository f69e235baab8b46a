# A check without the demoted voter let an altered state win

**How it showed.** The only right replica was away for ten seconds. A dispute then ended by itself and the altered state was served, or the right replica was rebuilt on its return.

**The cause.** A check does not list a demoted voter as absent, so a state and its own copy passed for two witnesses.

**The fix.** No copy becomes a witness while a voter is demoted, and that voter counts in a dispute.

**The test.** `TestACheckWithoutTheDemotedVoterMakesNoCopyAWitness` and `TestADisputeDoesNotEndBecauseTheOddReplicaIsAway`.

**The cost.** None.
