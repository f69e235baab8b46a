# A scan's cursor outlived its index

The test of others' leads found it.

**How it showed.** A scan ended after 30 of 100 rows.

**The cause.** The cursor knew only the index's name.

**The fix.** From data format 5 it has a hash of the definition.

**The test** is `TestRepliesAmidMovingRows`.

**The cost.** Eight bytes.
