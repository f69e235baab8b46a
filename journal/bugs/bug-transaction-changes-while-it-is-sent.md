# A transaction was written to while a probe sent it

**Who found it.** The race detector, in the chaos tests.

**How it showed.** One race failed fifteen tests at once, in two of four runs of the package. No wrong answer was seen.

**Cause.** The fix for large replies set `max_reply_bytes` each time the call was located, which a new catalog causes.

**Fix.** It is set only at the first. No other locator writes to its request after that.

**Test.** `TestATransactionIsNotWrittenToWhenItIsLocatedAgain` raises the format under way, so that the write shows every time.
