# `extract` passed over the remains once a node had gone on without them

**How it showed.** A tester who attacked the round's fixes flipped one bit in a table of n3, let n3 salvage, and lost n1 and n2 before it was refilled.
`extract` gave 8,999 of 9,000 records before the salvage and about 6,000 after it, with exit 0 and no warning.
The same tester saw it take 298 s to get past one bad block of 60 KB.

**The cause.** It read the remains only of a space that the engine lacked. But a founder that has lost its state saves the shard's first state in the same space.
By reading, there were siblings: the space that a rebuild had given up was never looked for, and a second salvage's remains, with only that first state, hid the first one's.
The time went to Pebble, which searches a bad block for the flipped bit at every read, and the search for the damage's end read it hundreds of times.

**The fix.** Positions decide. The remains count until the replica has got as far as they had, and are copied into a space of their own.
A replica that is refilled in part yields both copies, the older first, and `extract` says that a key may have two lines.
It warns of a damaged replica of which it can read nothing. The search refuses a block whose checksum it has seen to be wrong.

**What is left.** If the bad block held the remains' position, and the replica has been refilled in part, only the refilled part is read, and called damaged:
such remains cannot be told from scraps of a space that was never lost. Entries that the node had logged and not applied go when it empties its log after the salvage.
The remains are not found if `Set.load` has given the replica another space, since nothing names the old one then. Nor are they read once the replica is marked whole and has new entries, though after a give-up they may have more.
All but the lost entries are cases of `TestTheRemainsCountUntilAReplicaHasGotAsFar` that are expected to fail. Those write the replica's meta by hand, so they do not show that a node gets there.

**The tests.** `TestTheRemainsAreExtractedAfterANodeHasGoneOnWithoutThem`, `TestTheRemainsCountUntilAReplicaHasGotAsFar` and `TestTheSearchForTheEndOfABadBlockDoesNotKeepReadingIt`.

**The cost.** `extract` may copy remains that it then has no use for, in its scratch directory. Nodes do nothing new.
