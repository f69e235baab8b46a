# Logins waited 4 s beside a stalled base shard and a dead follower

**Found by** a tester of [the third clock](../indexes/third-clock.md). With a base shard stalled and one follower of the index shard just killed, 46 to 60 logins by HTTP failed
at a timeout of 2 s. None did with 0.2.0.

**The cause.** A login that rests on a lease waits for the second follower's clock, and asks its base shard meanwhile. Both were dead. It then had to wait until the follower had been
silent for 2 s, and for 2 s more until no older lease could be in use.

| Option | Verdict |
|---|---|
| Give up on the third sooner | That weakens the promise for a pause of two machines. |
| Ask a node outside the shard for its clock | It can time only leases that began after its first answer. So every unique index shard would have to ask one all the time, for a case of three dead machines. |
| **Get a lease that begins during the login** | Chosen. That lease held at some time in the call, whichever clocks have stopped. The catalog already [extends](../indexes/lease-extensions.md) a silent source's leases, and refuses if the source has ended them. |

**The fix.** A login that asks its base shard also waits for a new lease of that source. Once it has waited for 10 ms, the next tick asks the catalog for one. So it takes up to 60 ms and a round trip,
and an index shard makes at most 20 such calls a second, however many logins wait. The same ends the wait of up to a second after the follower's return. Nothing new is sent or stored.

A catalog of three replicas extends no leases. Logins beside a stalled source fail there in any case, now up to 2 s sooner than with 0.2.0 if a follower has died too.

**Tests.** In `TestLoginsGoOnBesideAStalledSourceAsAFollowerDiesAndReturns` a login took 3.85 s without the fix. `model/thirdclock.pml` has the rule, and breaks if a lease of the login's own instant counts as later.
The planted bug `login-takes-an-old-lease-for-new` is caught by the test of a paused pair.
