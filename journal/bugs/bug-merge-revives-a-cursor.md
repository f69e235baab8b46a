# A merge revived an expired cursor

**Found by** the test of the tools for data. The reader caught up without an error, with 8 to 21 of 40 changes.

**Cause.** The child took each parent's timelines for all its hashes, though only some parents had logged that the feed
was off.

**Fix.** Each inherited timeline has its parent's hashes. Raising the floor instead would have expired good cursors.
`model/cursors.pml` has one shard, so the rule is not modelled.

**Test.** `TestAMergeRevivesNoCursorThatOneParentRefused`.

**Cost.** It needs data format 5 at the time of the merge.
