# `import` dropped spaces from CSV

**Who found it.** The test of the operator's tools.

**How it showed.** A name such as `"Name, first"` stripped the leading spaces of every cell, so two keys became one. A cell of one
no-break space vanished from a column of text.

**Cause.** A space after a separator was counted inside quotes too. White space always counted as empty.

**Fix.** Only separators outside quotes count. White space is a value in a column of text. A column that has nothing else, and no
known kind, stays absent: as text it would turn the next file's numbers into text.

**Test.** Three cases of `TestCSVWithTwoReadingsIsRefusedUntilOneIsNamed`, which failed without the fix.
