# A taken value deadlocked a large transaction for seconds

**Who found it.** The check of the promises. The fix that gave large transactions longer rounds had caused it.

**How it showed.** With no fault, gets and writes stalled for 3 s, and an index reported a lag of 3.5 s.

**Cause.** A write held a latch while its claim waited for a prepared branch, whose transaction waited for that latch. Only the
round's timeout ended that, which had grown from 0.5 s to 4 s.

**Fix.** A branch of a first attempt gives way once it has waited half a second for its latches, whatever its size. The next
attempt takes all latches before it prepares. The tester's load then stalled for at most 0.64 s, with a lag under 1 s, as in
0.1.0. The deadlock itself still happens.

**Test.** `TestALargeTransactionSoonGivesWayToAClaimThatWaitsForIt`.
