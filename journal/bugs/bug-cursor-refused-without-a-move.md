# A cursor was refused without a move

**Found by** the checker's new rule on cursors, in one run of `TestEveryPromiseHoldsThroughRestoresOfAMajority` at 908c3526, and then by seeds 11001298 and 11003646 of the simulation at 9da4970a.

**How it showed.** At 2.7 s, before any fault, a page of merchant 0's open orders gave a cursor. Half a millisecond later the next page was refused, since "a row may have moved across the cursor".
The checker found no move. That run's history was not kept.

**Reproducing it.** More walks and more writes of the hot orders gave 750 refusals and no violation: the many real moves excused every refusal. With nearly all moves turned into deletes and puts,
two calm runs of 40 s had 9 violations among 215 refusals. All 9 were alike, and so were both seeds.

**Cause.** A record left the value and came back on the other side of the cursor, while its old entry still stood. A check on read sees only that entry and the record as it is now, and must take that for a move.
The checker knew only of moves that go straight from one place to the next.

## Where the product and the rule could disagree

| The refusal | Verdict |
|---|---|
| A check finds a row that has come back across the page's own cursor, or across one that the page gives out. | The rule was wrong. The row has crossed, and the walk would have it twice or not at all. |
| The row came back before the cursor's page. The leader showed that without having logged it, and its successor's check meets the old entry. | Needless, and fixed. Found by reading, and shown by a scenario. |
| A replaced leader, or a bucket's, lacks the cursor's moves. A local index's shard is in the same case. | None. Each passes a barrier first. |
| The cursor counts moves that are not logged, and a successor has others. | None. A cursor is given out only once they are logged, in each bucket. |
| A move is from before the first page, which was behind or shared. | None. The rule counts from that page's lag. |
| A rebuild, a resharding, or a split under a local index. | Documented, and the rule knows of them. A tester's two refusals on a local index came while a resharding was unfinished. They fit this, but were not traced. |
| A page's checks see over 32 moves apart, and the cursor lies in a gap that was closed. | Possible in the product, and the rule would object. No run has had it. |

**Fix of the product.** If no move on record has crossed the cursor and the lag is unknown, the page is `unavailable`, which callers try again. Once the leader has heard from the row's source, it can tell.
No page is answered that was refused before.

**Fix of the rule.** It also accepts a row that was in the range during one of the two calls, and on both sides of the cursor between the first page's lag and the end of that call. That is just what a check can see.
A row that comes back on its own side, too late, or only between the calls is still no excuse.

| Not done | Why not |
|---|---|
| After such a check, wait until the index has the record's version, and read again. | A first page that is right today would then wait for an index that is behind, and a busy row could repeat that for ever. |
| Give out a cursor only once all of its value's changes are logged. | Each page of a busy merchant would wait for a commit. |

**Cost.** At a leader that cannot commit, a walk that a row really has crossed is `unavailable` in place of `cursor_expired`, for as long as that lasts.

**Tests.** `TestANewLeadersOldEntryEndsNoWalkThatBeganAfterItsRowCameBack` and two cases of `TestRefusedCursors` failed before.
`TestARowThatComesBackAcrossTheCursorEndsAWalkOnlyWhileItsOldEntryStands` shows the refusal that stays.
