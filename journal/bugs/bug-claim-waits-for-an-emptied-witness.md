# A claim waited 30 s for a witness that had come back empty

**Found by** the simulation, with seed 380, which did not settle in 45 s.

**Cause.** A node of the catalog stopped in good order with one witness, whose disk was then emptied. The catalog needed that node, so its claim waited the whole 30 s. The empty node could join only 13.5 s after that.
[An earlier fix](bug-claim-waits-for-the-given-up.md) ended this wait only at a give-up.

**Fix.** The transport tells the host when another store answers under a node's name. After its first 3 s, a claim takes that for a refusal. To drop a claim is always safe, since the replicas then ask the others.

**Tests.** `TestAClaimDoesNotWaitForWitnessesThatHaveComeBackEmpty` and `TestAHostIsToldOfAnotherStoreUnderAPeersName`.

**Cost.** If a witness's volume was only not mounted, the start counts as a reboot sooner.
