# One page lacked an order that always matched

The test of the promises found it.

**How it showed.** 41 to 53% of filtered or full pages lacked an order while sort fields changed.

**The cause.** Each round of checks read the next entries at another moment.

**The fix.** A page takes one reading, and reads again from its start if it needs more.

**The test** is `TestOneReplyHasEachOrderThatAlwaysMatchedOnce`.

**The cost.** A spare row for each row in doubt, and sometimes a second reading. Not timed here.
