# Bug: restore cannot bring back expired records

**Found by** the test as a new user (`restore_cannot_bring_back_expired_records`).

**How it showed.** Records that had expired by mistake were deleted again as soon as their restored table served.

**Cause.** A restore always carried the expiry over.

**Fix.** It leaves expiry off and prints the command, unless `--resume-expiry` is given.

**Test.** `TestDoubts/first_release`.

**Cost.** One more step for the operator.
