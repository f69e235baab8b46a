# A forbidden write was `outcome_unknown` beside a slow follower

**How it showed.** `TestSecurity` failed on a busy machine: a write with a reader's key got `outcome_unknown`, with the refusal as its cause.

**Cause.** A write that is slow also goes to the followers, and is in doubt while one of those tries is out. A refusal at the door is never logged, so it does not end the doubt.
The router gave up at the fourth refusal, which can come within 40 ms, though the last follower was about to refuse too. The answer was true, but told the caller to retry what can never pass.

**Fix.** While only tries that are out keep a write in doubt, refusals do not end it for a second after the first probe (`settles` in `router/answer.go`).

**Test.** `TestARefusedWriteWaitsAMomentForTheProbeThatKeepsItInDoubt`.

**Cost.** Beside a follower that hangs, such a write is `outcome_unknown` up to a second later than before, and is tried some twenty times meanwhile.
