# Bug 37: a node was ready before it had caught up

**How it showed.** A rolling restart that waited for `/readyz` stopped the next node too soon, and writes failed (`ready_before_caught_up_fails_rolling_restart`).

**Cause.** A follower did not know how far behind it was.

**Fix.** A leader's messages say whether their recipient lags or is demoted. A node is ready once each of its voters has heard that it does not. A shard without a leader holds that up for four seconds at most, and a full disk not at all.

**Tests.** `TestANodeIsNotReadyWhileItsVotersAreBehind`.

**Cost.** An idle node may be ready up to a second later.
