# When no checksums agreed, the leader served on

**How it showed.** The leader's state was altered and the third replica was down. A check found that the two differed, `status` said that answers might be wrong, and the leader went on giving them.
Once the third was replaced by a copy of the leader, the two outvoted the good replica, which was rebuilt.

**Cause.** Only a majority could act on a difference, and a copy counted as a witness.

**Fix.** While the logged finding is "no majority", the shard refuses every request and sends no snapshot. It checks again every five seconds, so a voter that returns decides unaided.
Otherwise `replicas trust SHARD NODE` has that replica lead, and log a verdict against all the others (`consistency/trust.go`). They go at once, since one that is rebuilt copies whoever leads.
The catalog goes on, because it holds no record, and `status` and `give-up` need it.

**Tests.** The three in `sim/dispute_test.go`, and the end of `TestALeaderThatDiffersIsRebuilt`. The simulation's operator trusts any replica, and a schedule fails if a dispute stays.

**Cost.** Such a shard is down until a voter returns or an operator acts. After a `trust` it has one copy until the others are rebuilt. The request has a new field.
A backfill of that shard is not stopped, so `index verify` is due afterwards.
