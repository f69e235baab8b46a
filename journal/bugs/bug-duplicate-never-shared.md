# A value that was never shared was listed

The test of indexes found it.

**How it showed.** Emails that were being swapped were listed with two keys.

**The cause.** Each row was true at an instant of its own.

**The fix.** A transactional get confirms each value. A failed build's count also catches up with its sources first, which has no test.

**The test** is `TestRepliesAmidMovingRows`.

**The cost.** One such get for each listed value.
