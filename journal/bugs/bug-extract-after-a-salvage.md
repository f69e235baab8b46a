# `extract` passed over the remains once a node had gone on without them

**How it showed.** An independent test of recent fixes flipped one bit in a table of n3, let n3 salvage, and lost n1 and n2 before it was refilled.
`extract` gave 8,999 of 9,000 records before the salvage and about 6,000 after it, with exit 0 and no warning.
In the same test it took 298 s to get past one bad block of 60 KB.

**The cause.** It read the remains only of a space that the engine lacked. But a founder that has lost its state saves the shard's first state in the same space.
By reading, there were siblings: the space that a rebuild had given up was never looked for, and a second salvage's remains, with only that first state, hid the first one's.
The time went to Pebble, which searches a bad block for the flipped bit at every read, and the search for the damage's end read it hundreds of times.

**The first fix let positions decide.** The remains counted until the replica had got as far as they had. The search also refuses a block whose checksum it has seen to be wrong, which stays.
Four cases were left: the bad block held the position; the replica had been given another space; it had gone further after a give-up, in a history without those writes; and entries that were logged but not stored went when the node emptied its log.

**The fix: guess nothing.** A salvage copies the log into the remains. `extract` reads every space of all remains, replays that log on it, and writes the records to files of their own.
It finds spaces by the kept log, by the bounds of the tables, and by stepping over the damage. A first version stepped by whole spaces, as the salvage does, and missed one whose first block was bad.
Remains without a log, as the last release left them, are read with the store's present log.

**Why a copy of the log.** Hard links cost no room, but the log writes over its old segments. If the copy would take over half of the free space, the node goes on without it, since its replicas need the room to be refilled. The node and `extract` both say so.

**What cannot be read,** and is reported as damaged or warned of: the keys of a bad block; logged entries after a state whose position was in that block, unless the log reaches back to the shard's beginning; a space that no log names and whose table's definition is lost.

**The tests.** `TestAllRemainsAreReadWhateverHasBecomeOfTheirReplica`, `TestASalvageKeepsTheWritesThatOnlyTheLogHad`, `TestTheRemainsAreExtractedAfterANodeHasGoneOnWithoutThem` and `TestTheSearchForTheEndOfABadBlockDoesNotKeepReadingIt`.

**The cost.** A salvage copies the log. The files of the remains also repeat records of shards that were never lost, perhaps in older versions.
