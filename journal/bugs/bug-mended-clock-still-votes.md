# A mended clock still voted, and live records expired

**Who found it.** The test of the core.

**How it showed.** A node with a fast clock was switched off, and returned with a right one while another was fast. All 60 sessions were deleted an hour early.

**Cause.** The catalog's leader kept a node's reading beyond its silence and its run. A returning node's first heartbeat is not read, but made the old reading count again.

**Fix.** Each heartbeat replaces the reading, if only with none, and silence drops it. That alone leaves the 3.5 s in which a dead node still counts as up. So once any clock is new or has been set, only readings from then on have a vote.

**A wrong guess.** At first only a clock that was set forward had that effect. The test then showed slow clocks moving the time back in the same way.

**Test.** `TestAMinorityOfWrongClocksDeletesNothingAndMovesNoCommitTime`, "one after another". Planted: `mended-clock-votes`.

**Cost.** Expiry pauses for up to a heartbeat when a node returns or a clock is set.
