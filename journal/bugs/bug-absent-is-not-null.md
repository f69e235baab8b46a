# An absent field was not null in some tests

The test of the clients found it.

**How it showed.** `in [null]` did not hold of it.

**The cause.** Only a literal null had that meaning.

**The fix.** `expr.AbsentAsNull` covers lists and other fields. HTTP uses it from data format 5.

**The test** is `TestAnAbsentFieldIsNullInEveryTestOfEquality`.

**The cost.** Such a write, if retried across the format's rise, counts as another write.
