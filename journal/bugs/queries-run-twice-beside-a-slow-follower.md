# Queries ran twice beside a dead and a slow follower

**Who found it.** An outside test, at e3f7414d.

**How it showed.** 2,000 logins cost 3,344 queries.

**The cause.** The client asked the slow follower for an attestation, threw the leader's answer away when that was late, and asked again. Nothing remembered that.

**The fix.** Once an answer has been thrown away, the client asks those two followers for no attestation for 5 s (`dispatch/attest.go`). To keep the answer and wait would not do, since a late attestation has a clock beyond the proviso's bound. [The decision](../cluster/work-does-not-grow-with-the-wait.md) has the runs.

**The cost.** For those 5 s, that client's lookups at those nodes take the leader's round, which is two more hops.

**Tests.** `TestQueriesDoNotEachRunTwiceBesideFollowersThatAreLate`.
