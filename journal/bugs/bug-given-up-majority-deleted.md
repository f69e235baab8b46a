# A majority that was given up deleted its records when it returned

**How it showed.** By reading. The operator had accepted the loss, but those disks alone had the last writes.

**Cause.** A replica that was given up counted as holding nothing of use.

**Fix.** A table's replica that was given up with most of its voters is shelved, and `extract --shelved` reads it.

**Tests.** `TestAMajorityThatWasGivenUpKeepsItsRecords`.

**Cost.** Its room comes back only with an empty directory. A replica whose fellows were given up one after another while it was away is shelved too, needlessly.
