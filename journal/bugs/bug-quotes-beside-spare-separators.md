# A quote still swallowed rows that end in a separator

**Who found it.** The test of the operator's tools.

**How it showed.** 500 of 1,000 rows of a TSV file ended up in one cell, with exit code 0.

**Cause.** The check for two readings counted separators exactly, but the import takes spare ones. Such rows passed for proof that
quotes enclose cells.

**Fix.** Both go by `misfit`.

**Test.** `TestNoCellOfCSVChangesSilently` now draws spare separators, and failed at seed 54 without the fix.
