# A Query's open range ran on into other kinds of value

**Who found it.** A tester, on real processes.

**How it showed.** In a table without `types`, `placed > 1000` returned and counted items whose `placed` was text. A page that ended on one had its `LastEvaluatedKey` refused.

**Cause.** Keys sort across kinds, and the range had only one end. The starting key was judged as a condition, in which kinds have no order.

**Fix.** For an attribute without a type, the range ends where its value's kind does. A filter would have read the other kinds, and counted them as scanned.

**Cost.** None.

**Test.** The case "an open range keeps to the kind of its value" of `TestRepliesFromAGlobalIndex`, which failed before.
