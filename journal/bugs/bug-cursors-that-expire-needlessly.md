# Cursors expired although no row had crossed them

**Found by** an outside test of 0.2.0. Callers do not retry `cursor_expired`, so each of these lost a walk.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A leader that had been cut off refused its successor's cursor: 14 times in 9 runs under load. | It lacked the successor's moves, and refused without a barrier. | The refusal follows a barrier, so the caller is sent to the real leader. | `TestAReplacedLeaderDoesNotCallItsSuccessorsCursorExpired` |
| Two rows of a spread value moved by small steps, one on either side of the cursor: 75 of 1,118 walks. | All the moves that a page's checks saw were joined into one span of keys. | There are up to 32 spans. Between buckets that needs format 7. | `TestMovesOnEitherSideOfACursorDoNotEndAWalk` |
| The rise from format 5 ended every walk of a sorted index. | A build from then gets a seed, and its earlier cursors have none. | A build that is told to record moves at format 7 notes that, and takes a cursor without a stamp as one from before all its moves. No later build does. | `TestACursorFromFormat5GoesOnUnlessARecordedMoveHasCrossedIt` |
| Once an index had been dropped, each resharding ended the walks of any other with the same partition and sort. | A drop set the bit that says "a row has moved in this order", so that its cursors could not pass to a later index. | From format 7 the catalog notes the drop, and later indexes have the seed of their first build. Base shards then set no bit. | `TestTheDropOfAnotherIndexEndsNoWalkAtARebuild`, `TestAnIndexThatIsMadeAgainTakesOnlyItsOwnCursorsThroughARebuild` |

To give every index such a seed would be simpler, and would keep one index from taking another's cursor. But it lengthens every cursor, and an exact page would no longer take the cursor of an inexact one, which has no stamp.

**Cost.** A refusal takes a round. The cursors of an index that is made after a drop are 10 bytes longer.

**What is left.** A base shard has 64 bits for all orders, and keeps them for good. So a rebuild or a resharding still ends the walks of an index whose rows never move, if:
- a row has moved in another index with the same bit, as any with the same partition and sort has (`TestAMoveInAnotherIndexOfTheSameOrderEndsNoWalkAtARebuild`);
- such an index was dropped before format 7; or
- it is the first since the rise from format 5.
