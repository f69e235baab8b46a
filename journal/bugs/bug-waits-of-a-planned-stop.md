# A planned stop can make a connected majority wait

**Who found it.** A reading of the guides against the promises.

**How it showed.** In two simulated cases, two of a shard's three machines run and it does not serve. In the first, a partner
reboots unplanned while a node is stopped. In the second, most witnesses die during the stop, and the node restarts with its
marker.

**Cause.** In the first, the stopped node keeps its vote, so the rebooted one must ask it what it may have forgotten. In the
second, a clone of the stopped disk may have redeemed the deposit at the silent witnesses, and written with one of them.

**Fix.** None. Both tries failed in the simulation. With the stopped node demoted at once, a partner's death during a planned
reboot stops the shard until an operator acts, which is worse than a wait for a node that is coming back. If a start with the
marker needs no grants, the second case serves, but all four cases of `TestOnlyOneDiskRedeemsAnEscrow` break, two of them with two
leaders in one term.

**Test.** `TestAMajorityServesBesideAPlannedStop` has both as expected failures.
