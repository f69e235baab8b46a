# A login that raced a change of its email waited 4 s after a follower's death

**Found by** timing [failovers](../recovery/failover-timeline.md). One kill of six had a lookup of 3.7 s, and four cuts of six had one of 1.2 to 2.9 s. Those runs kept no trace of the calls, so it is an inference that this was their cause.

**The cause.** While [the third clock](../indexes/third-clock.md) is missing, a login also asks its base shard. Only a hit ended it. If the account had just given up the email, the login
waited on for the dead follower, until 4 s after its death.

**The fix.** After a miss it goes on as any login that finds no owner: by a barrier and the holders after it, which needs no clock.

**Test.** In `TestALoginThatRacesAChangeDoesNotWaitForAThirdThatIsSilent` a login took 3.5 s without the fix, and takes 4 ms with it.
