# `after` hid the row of a unique index

The test of others' leads found it.

**How it showed.** The page was empty, though the owner came later.

**The cause.** Any `after` emptied the range.

**The fix.** The owner's key is compared.

**The test** is `TestAfterKeepsTheOwnerOfAUniqueValueIfItLiesBeyond`.

**The cost.** None.
