# A failed sign-up kept its email on a quiet shard

The test of others' leads found it.

**How it showed.** Sign-ups were unavailable for 40 s.

**The cause.** A dropped branch had held the watermark back, and proposed nothing.

**The fix.** The next tick raises the watermark.

**The test** is `TestTheEmailOfAFailedSignUpBecomesFreeOnAQuietShard`.

**The cost.** One empty command.
