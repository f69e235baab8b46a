# Bug 2: one old disk lost writes just after a removal

**How it showed.** The leader and the voter that it was removing committed the removal and some writes. The leader was set back, and the shard went on without those, though the removed replica had them and answered (`one_old_disk_after_a_removal_loses_writes`).

**Cause.** A replica without a vote reported no log, since a target that only it had reached would block everyone.

**Fix.** It reports its log apart from the target, and a recovering voter fetches its state and entries (`replica/lend.go`). The same serves a learner that alone has writes after a restore or a give-up. Withholding entries from the voter that is being removed was not taken: the shard would stop if another node were lost just then.
[The models](../recovery/restore-models.md) then found five more ways to lose such a write, and a stall. Three rules close them. Answers count only under one crash vector. A replica recovers again when its target is lost or a voter is given up, instead of lowering the target. And a voter that lacks a removal which only the removed one has recovers, so as to fetch it.

**Tests.** `TestOneOldDiskAfterARemovalLosesNothing`, `TestAGiveUpAfterARemovalLosesNothing`, `TestALastVoterFetchesWhatOnlyALearnerHas`, scenarios of `rejoin`, the aimed schedules of `forgetMidMove`, and `model/changes.pml`. It has no planted bug: 250 aimed schedules did not catch one, since a removed voter seldom hears that its removal is committed.

**Cost.** New fields in format 3. When several replicas reboot together each may have to ask once more.
