# The simulated operator gave up a node that was only stopped

**Who found it.** A long run of the simulation: seed 9401913 at c3fd6cb3.

**How it showed.** Replicas of the catalog differed at entry 25.

**Cause.** The simulation's fault. Entries 25 to 27 were on m0 and m2, and m2 got back an older log. The healing then ended a
planned stop of m0, which kept it down for 5.7 s. The catalog rightly waited for it. But the operator gave it up after 5 s, which
lost the last copy, while the checks still assumed that nothing was lost.

**Fix.** The operator gives up no silent node until such late faults have ended. No check has changed.

**Test.** That seed passes at that commit with this change. It has no test of its own.
