# A record was listed as its own duplicate

The test of indexes found it.

**How it showed.** One key came twice under one value.

**The cause.** Its row was in two rounds.

**The fix.** A value is judged by one reading, and by distinct records.

**The test** is `TestRepliesAmidMovingRows`.

**The cost.** The last value of a reading is read again.
