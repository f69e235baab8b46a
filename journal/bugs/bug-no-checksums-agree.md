# When no checksums agreed, the leader served on

**How it showed.** The leader's state was altered and the third replica was down. A check found that the two differed, `status` said that answers might be wrong, and the leader went on giving them.
Once the third was replaced by a copy of the leader, the two outvoted the good replica, which was rebuilt.

**Cause.** Only a majority could act on a difference, and a copy counted as a witness.

**Fix.** While the logged finding is "no majority", the shard refuses every request and sends no snapshot. It checks again every five seconds, so a voter that returns decides unaided.
Otherwise `replicas trust SHARD NODE` has that replica lead, and log a verdict against all the others (`consistency/trust.go`). They go at once, since one that is rebuilt copies whoever leads.
The catalog goes on, because it holds no record, and `status` and `give-up` need it.

**Tests.** The three in `sim/dispute_test.go`, and the end of `TestALeaderThatDiffersIsRebuilt`. The simulation's operator trusts any replica, and a schedule fails if a dispute stays.

**Cost.** Such a shard is down until a voter returns or an operator acts. After a `trust` it has one copy until the others are rebuilt. The request has a new field.

## Found later

- **A backfill went on** from the disputed state, and its entries outlasted the rebuild. Background jobs now wait for the dispute's end (`TestABackfillWaitsForADispute`). What was read before the check is not known to be right, so `index verify` is still due.
- **No test held that a follower refuses.** `TestAFollowerReadsNothingInADispute` does.
- **`replicas trust` of a voter that needs a snapshot** waited for a hand-over that could not happen, and ended in gRPC's raw error. It is refused at once, with the reason (`TestAReplicaThatIsOffTheLogCannotBeTrusted`).
  The Go client now words any administrative call's timeout itself.
- **Such a voter does not decide, and no rule can let it.** Say that A has a key which B lacks, and the old voter lacks it too. Either A's state was altered, or the key was written after the old voter left and B has lost it.
  The entries that would tell are gone, and all three states are the same in both histories. So the operator decides.
