# Bug 3: history forked after restores and give-ups

**How it showed.** Sixteen scripts. One old disk split a cluster that had grown, a give-up deleted an intact table, a new table was born with another's records, and writes made after a restore vanished.

**Cause.** A rebooted replica doubted its log, but trusted its group and its view. Views were compared by version alone, ids were given out again, and a replica was deleted on the view's word.

**Fix.** [One rule](../recovery/restore-rule.md): ask, name, count, keep.

**Tests.** The simulation now restores across changes of the catalog, and holds each shard to what any disk that is left had applied (`forks.go`). Also `test/durability/restore_test.go`, `topology/history_test.go`, `host/fence_test.go` and `model/canvass.pml`.
The planted bugs are `old-majority-trusts-its-view`, `old-majority-skips-joiners`, `canvass-skips-the-given-up`, `restore-begins-no-era`, `lost-branch-not-fenced` and `later-backup-not-rebuilt`.

**Cost.** See [the price](../recovery/restore-rule.md#the-price).
