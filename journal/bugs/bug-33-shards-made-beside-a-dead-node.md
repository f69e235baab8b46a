# Bug 33: shards that were made beside a dead node waited for it

**How it showed.** A reboot soon after a table was made stopped its shards (`new_shards_wait_for_long_dead_node`).

**Cause.** The dead node was one of their voters, until their leaders had missed it for ten seconds of their own.

**Fix.** The catalog founds them with it demoted. It knows of the absence from its own silence, or from the groups that have demoted the node.

**Tests.** `TestAShardIsFoundedWithALongAbsentNodeDemoted`, `TestAShardThatWasMadeBesideADeadNodeOutlivesAReboot`, and `model/changes.pml`.

**Cost.** Such a founder cannot stand in for another until it has been promoted. Shards and reports have one more field each.
