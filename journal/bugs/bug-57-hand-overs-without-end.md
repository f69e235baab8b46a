# Bug 57: an idle cluster handed a leadership to and fro

**How it showed.** `leader_is_handed_to_and_fro_for_ever`: a shard that was read once a second had several elections a second, also after its clients had gone.

**Cause.** A hand-over must lessen the unevenness by an eighth of the giver's load. That eighth was rounded down, to nothing for the least load on a large node, so a hand-over that only exchanged two nodes' lots was worth making, and then the way back.

**Fix.** The comparison multiplies instead of dividing. Each hand-over now lessens the measure, so they end.

**Test.** `TestTheSmallestLoadsSettle`. **Cost.** None.
