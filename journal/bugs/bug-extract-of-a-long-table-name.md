# `extract` stopped at a table with a long name

**Who found it.** The test of the tools for data.

**How it showed.** At a name of 240 characters it failed with "file name too long", and wrote nothing of that table or of any later one.

**The cause.** The file's name had the table's id and an ending added, and its temporary file another ending.

**The fix.** The name is [a folder by itself](bug-recovery-steps-import-another-table.md), where all 255 characters fit. A temporary file has only the first 50 characters of its final name, which also mends `export` to a long name.

**The tests** are `TestEachExtractedTableHasAFileThatItsNameAloneFinds` and `TestAFileOfTheLongestNameCanBeReplaced`. The fix costs nothing.
