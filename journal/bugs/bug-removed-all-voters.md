# The last voter panicked at every start with "removed all voters"

It was found and first mended in [the refused work](../code/refused-work.md).

**How it showed.** In the simulation a replica was demoted and promoted again, and later the other two were given up. Its node then never started again.

**The cause.** The engine had not kept the demotion, so each start applied it again, to a Raft group that no longer had the given-up voters. That took the last vote away.

**The fix.** After each change of the group, Raft is given the members that it would start with, and not the logged change (`showGroup` in `replica/membership.go`).

**The test** is `TestTheLastVoterStartsWithItsOwnDemotionInItsLog`. The fix costs nothing.
