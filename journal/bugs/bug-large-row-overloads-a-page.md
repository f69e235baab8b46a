# One large row made a page overloaded for good

The test of indexes found it.

**How it showed.** 20 of 20 tries failed on a small node.

**The cause.** Its room was reserved for every earlier row too.

**The fix.** A round ends before such a row.

**The test** is `TestALargeRowAfterSmallOnesIsCheckedInTheMemoryOfAFewPages`.

**The cost.** None.
