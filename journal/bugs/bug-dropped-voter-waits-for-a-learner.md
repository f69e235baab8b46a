# A dropped voter that rebooted waited for a learner

**Who found it.** [The review of the rule for restores](../recovery/restore-rule.md#what-is-left).

**How it showed.** A restore had undone a move, so a voter that the catalog had dropped was needed again. It rebooted, and waited
for a learner that was down, though both other voters had answered from current disks.

**Cause.** A dropped voter cannot say who took its place, so all members of the plan are asked instead. The replica applied that
to itself.

**Fix.** Once all other voters have answered from current disks,
it asks the same replicas as under a view that still lists it. An unwitnessed recovery asks every member as before.

**Test.** `TestADroppedVoterDoesNotWaitForALearnerThatIsDown` was expected to fail, and passes.
