# A merge expired the cursor of a quiet segment

**Found by** a tester who followed others' leads. A cursor that was seconds old, and had missed nothing, got
`cursor_expired`.

**Cause.** The child gave all its hashes the highest of its parents' floors.

**Fix.** It keeps a floor for each parent's hashes, up to 256. A later deletion raises only the floors of the hashes
that it touches.

**Test.** `TestAMergeWithABusyShardKeepsAReaderThatIsAway`.

**Cost.** It needs data format 5, and about 30 bytes of state for each parent.
