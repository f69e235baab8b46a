# A malformed condition let a guarded delete through

The test of the clients found it.

**How it showed.** `--if "status!='paid'"` deleted a paid order.

**The cause.** Whatever followed the operator was text. Go dropped the value of an Exists.

**The fix.** Text with a second reading is refused, and so is that value.

**The test** is `TestAComparisonWithASecondReadingIsRefused`.

**The cost.** Some text needs JSON's quotes.
