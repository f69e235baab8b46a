# A switch that was called off left its backup claiming every write

**Who found it.** An outside test of version 0.2.0, on real processes.

**How it showed.** `demote` was killed after its last cut, and the switch was called off. A later `promote` said "planned", and lacked an acknowledged order. A second run of the call-off said "this cluster is no standby", whose advice led to two primaries.

**Cause.** The catalog learned the place only after the manifest had the claim, and kept only the last place. The role did not say that a demotion had been undone.

**Fix.** A demotion logs each place first, and a call-off clears them all, or asks for `--from`. It also fences a `demote` that is still running. A backup takes an old claim out before its first cut. The role notes a call-off.

**Cost.** A demotion may go to 8 places.

**Test.** `TestACalledOffSwitchLeavesNoBackupClaimingEveryWrite`, `TestOfAPromotionAndACallOffOnlyOneSucceeds`, `model/switchover.pml`.
