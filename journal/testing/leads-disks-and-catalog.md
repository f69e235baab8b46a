# Testers' leads on disks and the catalog, settled

Two testers of e3f7414d left these as readings of the code. Each test below failed before its fix.

| Lead | Verdict |
|---|---|
| After a pause of the whole cluster, the catalog's leader marks every node away. | **A bug.** Its first tick came before any heartbeat, and took its own pause for their silence. Replicas could then be moved for nothing. A leader that has missed its ticks for 3.5 s now listens that long before it judges. `TestALeaderThatWakesFromALongPauseTakesOnlyTheDeadForAway` |
| `roll` counts one replica too many during a move. | **A bug.** A promoted joiner counted as healthy, but not as a voter, so two nodes could be stopped. It now counts no more healthy replicas than voters. `TestAShardInTheMiddleOfAMoveSparesOnlyOneNode`. A joiner can still hide one sick voter until the catalog has heard of its promotion, which is well within the time by which the status trails anyway. |
| A former primary that has just begun to follow, and is promoted with `--accept-partial-cut`, loses its feeds. | **A bug.** A promotion gave each table the feed that its follower had noted, and a table from before the demotion has none noted. It now keeps its own. `TestAFormerPrimaryThatIsPromotedAtOnceKeepsItsFeeds` |
| A table is offline again after a restore of the catalog. | [Fixed already.](../bugs/bug-opened-table-takes-loads-again.md) |
| A promoted table that is made again loses the time of its cut. | No harm, by reading. The new table inherits the ids that the old one had refused, which include all from before the promotion. |
| After a power cut of 3 s, `status` tells of 31 s and asks for `accept-time`. | As designed. Without records that expire the ceiling is logged once a minute, so only trimming and pruning are late, by that minute at most. It is a note, and fails no check. |
| A store that is set aside for a bad sector keeps its space, so a disk over half full is not filled again. | True by reading, and kept. That store may have the last copy of a write. It is the [known issue](../../docs/known-issues.md#other-stalls) of a restored disk, which now names this case. |
| Retirement after an hour, a real process's memory resumed, and sectors reordered in a disk's cache were not tried. | Nor did we try them. |
