# A walk by cursor has each record once, or fails

**The problem.** Each page was right, but a row that moved across the cursor between two pages was in both or in neither. A leader's
[memory of moves](../bugs/bug-walk-misses-a-row-with-its-token.md) caught only misses, only with a token, and not after a failover.

**The choice.** Shards replicate a bounded record of moves, which each value counts by itself (`internal/shard/moves`). A cursor has
that count for each bucket, and the next page fails if a later move crosses it or has been forgotten. `model/walks.pml` holds, and breaks
without any one of its eight rules. Scans of indexes read the table, where nothing moves.

| Weighed, and not built | Why not |
|---|---|
| Skip a row that comes again, or add one that was passed | The page would break P5, or its order. |
| One position for a whole shard, or hashed floors | Other values' moves would end a walk. |
| End every walk at a rebuild | Resharding would end the main job's. Base shards keep a bit for each order in which a row has moved, and only those fail. |
| One error code | P3 and the released guide say `not_current` for a page with tokens. |
| Scan an index by its own shards' records | A row that changes value leaves one shard and reaches another at different times. |

**Cost.** One node on a busy machine, 200,000 records, two runs of each in turn. An index whose rows never move stores nothing more.

| Seconds | Before | After |
|---|---|---|
| An import that moves every row | 12.1, 9.3 | 9.5, 10.3 |
| An HTTP scan of an index of all records | 1.74, 1.36 | 1.12, 1.21 |
| The same for an index of 1% of them | 0.014, 0.013 | 0.30, 0.37 |

**Tests.** The checker judges whole walks of queries, and seed 6 catches the planted bug `walk-ignores-crossings`. The simulation does not
scan indexes. `TestPagesNeitherSkipNorRepeatARowThatStoodStill` and `TestARowThatMovedFarDownDoesNotEndThePage` move rows across
their cursors on purpose, so they now ask for `inexact`.

## The rise to data format 6

At first each leader went by its own copy of the catalog, and marked the moves that were to be recorded. Nodes hear of the rise at different times, and tests showed five ways to a wrong answer:
a move that an index leader had taken in before it heard, a local move that had been proposed before, a successor that had yet to hear, such a bucket of a spread value, and such a source followed by a rebuild.

Now a shard logs once that it records moves, and `Apply` finds them by itself. No exact page comes before that entry, and every later leader goes by it. That deleted three fields and the code that patched commands on their way.
A source at first kept in memory which orders had had moves at format 5, and logged those with the entry. That missed a row if a source that heard late moved it, its next leader had just restarted,
and the index was rebuilt, all within one walk. We took it that closing this would end an upgraded table's walks at every rebuild, but the first is enough. A build that is older than any
source's record gets a seed of its own, so its cursors pass to no other build. Every later build begins after all sources record their moves. That deleted the memory and its second command. A walk whose first page came from a shard that had yet to hear is one of format 5.

A put from format 5 does not say whether its record has entered the value, and a spread total counted 218 of 200 orders. Puts now say that either way, and one that says neither has the total tried again.
