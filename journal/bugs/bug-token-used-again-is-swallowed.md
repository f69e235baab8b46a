# A ClientRequestToken that was used again after ten minutes wrote nothing

**Found by** an outside test. Two acknowledged credits of 5, eleven minutes apart and under one token, left 5. AWS's reference
for `TransactWriteItems` makes such a call a new request, ten minutes after the first has completed.

**Cause.** A stamped result is kept for 12.5 to 15 minutes, for an SDK's retries, and counted for any call while it was kept.

**Fix.** From format 7 a result names its call and when that was made (`base/tokenuse.go`). It holds for that call while it is
kept, and for others for ten minutes.

| Option | Why not |
|---|---|
| Take only a first try for a new call | If that try is lost, the new call's retry is swallowed. |
| Compare the two stamps | Each may be two minutes behind, so a repeat after eight minutes could count twice. |
| Go by the shard's clock alone | A late copy of a repeat, or a jump of all clocks, would count twice. |
| Overwrite the old result | A late retry of the first call would get the second's answer. Results of different epochs stand side by side anyway. Only a split or a merge keeps just the later. |

So a call is new only if its signature, the cluster's time and the agreed time all say so. It is a repeat if the cluster's
time says that. In between it is refused as unavailable, which lasts as long as the agreed time or the caller's clock lags.

Results from before format 7, and those that a standby has from its primary, have no time. They hold for every call until
they expire, as before.

**Cost.** 18 bytes in each item's result, and a few more in its commit.

**Test.** `TestATokenIsNewAfterTenMinutesButNoCallCountsTwice`, `TestARepeatThatTheClocksCannotPlaceIsRefused`.
