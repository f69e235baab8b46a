# Bug 35: giving up one node rebuilt every index

**How it showed.** Logins were refused meanwhile (`give_up_beside_a_demoted_replica_rebuilds_every_index`).

**Cause.** A demoted voter was counted among those given up, so one of three passed for a majority.

**Fix.** Only those who vote are counted. The one that is left was in every majority.

**Tests.** `TestAGiveUpBesideADemotedVoterRebuildsNoIndex`.

**Cost.** None.
