# `extract` did not read remains that had been kept

**How it showed.** By reading. The node renames `data.damaged` once one replica may need it kept, and another shard's last copy there was then out of reach.

**The cause.** `extract` knew only the first name.

**The fix.** It takes the last that was kept, if there is none of that name.

**The test.** `TestACopyOfAStoreHasTheRemainsThatWereLastKept`.

**The cost.** None.
