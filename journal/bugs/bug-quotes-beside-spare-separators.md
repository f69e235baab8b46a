# A quote still swallowed rows that end in a separator

**Who found it.** The test of the operator's tools.

**How it showed.** 500 of 1,000 rows of a TSV file ended up in one cell, with exit code 0.

**Cause.** The check for two readings counted separators exactly, but the import takes spare ones. Such rows passed for proof that
quotes enclose cells.

**Fix.** Both go by `misfit`.

**Test.** `TestNoCellOfCSVChangesSilently` now draws spare separators, and failed at seed 54 without the fix.

**Later.** The test of this fix named two more forms: short rows between the quotes, and another row that proves quoting. So
`import` now also asks about a cell of TSV with both a tab and a line end, and about four or more lines that each fit the columns.
`TestCSVWithTwoReadingsIsRefusedUntilOneIsNamed` failed on both before. Two or three such lines between commas, in a file that
quotes other cells, are still read as RFC 4180 has them.
