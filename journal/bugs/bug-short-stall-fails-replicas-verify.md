# A short stall of a node failed `replicas verify`

**Found by** CI. In two runs of three, `TestAClusterUpgradesFromFormat5UnderLoadAndCanGoBack` had five or six replicas on n1 "down or behind". A tester had seen the same message twice.

**Cause.** A peer had logged n1 as down at that moment, which takes 350 ms of silence. A check left a replica out at the first tick at which its node counted as down.

**Why n1 was silent is not traced.** Both runs had the pause of [a driver that stands in](bug-surge-collapses-a-lane.md), and the one before did not. But 10 runs of that test with it passed, and 6 without.
Its gain had not been shown either, so it is taken out.

**Fix.** An operator's check waits 1.5 s for such a node, in each shard's first span. `TestAnOperatorsCheckWaitsOutAShortStall` fails without that. The test of the upgrade is unchanged.

**Cost.** Beside a dead node the command takes 1.5 s longer for each 16 shards that it held.
