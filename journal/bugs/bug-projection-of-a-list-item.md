# The projection of a list's item was empty

The test of queries found it.

**How it showed.** `lines[0].sku` gave nothing.

**The cause.** The path was taken for a name.

**The fix.** The list is kept whole.

**The test** is `TestAProjectionOfAListsItemKeepsTheList`.

**The cost.** None.

That fix also kept a number or a map that was asked for as a list, as the test of the clients found. Now only a list is kept, and
the same test failed without that.
