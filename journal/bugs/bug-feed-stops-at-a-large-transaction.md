# A feed never got past a large transaction

**Found by** the test of resharding. About 140 pages brought other shards' changes, and none of that one's.

**Cause.** Its answer came second, found the page begun, and was dropped in every call.

**Fix.** A page begins with the oldest changes on offer, whatever their size. A shard sends the changes of one time only
if they all fit the room that it was given, so a reader holds one such unit and not one from each shard. No charge for
one exceeds an account's share of the smallest node.

**Test.** `TestEveryPageOfAFeedOrAStreamHasTheOldestUnreadChange`.

**Cost.** A shard decodes a large transaction twice.
