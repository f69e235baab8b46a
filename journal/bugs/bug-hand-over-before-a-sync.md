# A successor with a slow disk ignored a hand-over

**How it showed.** A long run of the simulation found it: schedule 7005894 at `30432d31`. A leader that gave up its state told a follower to campaign, and Raft ignored that. The shard was left to an ordinary election. Nothing was lost.

**Cause.** Raft does not campaign while a change of the group is committed and not applied, and it applies only what is synced. An ordinary hand-over waits for the successor's acknowledgement. A leader that abdicates cannot.

**Fix.** The successor holds the hand-over until that sync is done (`replica/election.go`).

**Test.** `TestAHandOverWaitsForAChangeOfTheGroupToBeSynced`. The schedule passes with the fix.

**Cost.** None.
