# A cancelled shadow's new leader held up a sign-up

**Found by** reading 0.2.0.

**How it showed.** A cancelled shadow of a unique index grants every claim, once it has logged its retirement. A claim that came just before that, and met a rival, waited to catch up with the rival's shard.
That shard had let the build go, and never answered. So the sign-up waited out its 3 s, and was `unavailable`.

**Fix.** The leader keeps the claims that wait for a source, and grants them at the tick after that retirement. It costs a list entry for each claim that meets a rival.

**Test.** `TestACancelledShadowsNewLeaderHoldsUpNoSignUp` failed without it.
