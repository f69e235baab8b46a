# Damaged files that held the last copy were deleted, or could not be read

**How it showed.** A write was on two nodes. One had a bad table and the other was given up. The first went on from the third, counted itself whole, and deleted `data.damaged/`, which held the last copy.
A third salvage also deleted what the second had set aside, and so did a start without `--accept-data-loss` after a crash in one with it.
And one bad block cost a lone node the whole shard: the files were kept, but nothing could read them, and `extract` stopped at the block.

**Cause.** "No replica is damaged any more" was taken for "the others had everything". A salvage drops a space whole, since no replica can run on part of a state.

**Fix.** A damaged replica that becomes whole after any give-up, leaves its shard, is shelved, or goes on by the operator's word, first has the files renamed to `data.damaged-N`, which nothing deletes. Each salvage has its own directory.
A replica that leaves its shard in the middle of a rebuild is shelved with the state that it had given up, which was deleted too (`TestAReplicaThatIsGivenUpDuringARebuildKeepsItsFormerState`).
`extract` inspects its copy first, and for a space that the salvage has left out it reads all keys around the damage (`pebblekv/remains.go`).

**Tests.** `TestDamagedFilesOutlastAGiveUp`, `TestNoSalvageDeletesWhatAnEarlierOneHasSetAside`, `TestOneBadBlockCostsALoneNodeOnlyTheRecordsInIt`.

**Cost and limits.** A shard that has ever seen a give-up keeps such files until an operator deletes them.
A bad block hides its whole range of keys in older tables too, since it may have replaced them. In a small, recent table that range can be most of a shard. If the range has patches or the state's position, some records come out as they were earlier.
`extract` must run before `--accept-data-loss` or the give-up, since it finds a space by its replica's log.
