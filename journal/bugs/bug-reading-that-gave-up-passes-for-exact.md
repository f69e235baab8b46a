# A reading that gave up passed for exact

**Found by** an outside test of 0.2.0: under load with `--index-rate-limit`, and then by two scripts.

**How it showed.** Twenty orders changed their status while the shard of the new one was seconds behind, and the leader of the old one's was stopped. An exact scan, DynamoDB's `Scan` and a `SELECT` of both values
each succeeded with none of the twenty. A partition of over a minute did the same without a change of leader.

**Cause.** A row that has left one shard and not reached the other is found only in the first one's memory of departures. That lasts a minute, and ends with its leader. If it fell short while the lag was
over 2 s, or if the lag was unknown, `lookback.Read` accepted the try, "since the reply reports that lag". But the rows had been in the index for longer than the lag.

**Fix.** `Read` now says that it fell short, and each caller does what it can.

| Caller | What it does |
|---|---|
| An exact scan | Reads the table. |
| An `inexact` scan | Gives the page, with `"inexact": true`. Its caller has chosen the index over exactness, and to fail would take away its only way to read a sparse index. |
| DynamoDB's `Scan`, and `SELECT` | Try again until their time is up, and then fail as unavailable. They cannot say `inexact`, and their keys name places in the index's order. |

**What the first version would have broken.** On a standby, `lag_ms` includes how far the standby is behind its primary, which may be hours. Every page there had given up, unnoticed, and DynamoDB's scans would now have failed for good.
A reply now says which part of its lag is the standby's.

**Cost.** DynamoDB's `Scan` of an index with several shards, and `SELECT` of several values, fail while a shard's lag is unknown or over a minute, or longer than another shard's leader has led. A standby's node that still runs 0.2.0 does
not say which part is the standby's, so there they can fail until it is upgraded.

**Tests.** `TestAScanThatCouldNotLookBackFarEnoughIsNeverExact`, `TestAReplyOfAnIndexThatCannotLookBackWaitsOrFails`, `TestAStandbysPageStillTellsItsShardsOwnLag`.
