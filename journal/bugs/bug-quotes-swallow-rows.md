# `import` chose one of two readings

**Who found it.** The test of the tools for data.

**How it showed.** A quote in a TSV file swallowed 500 rows. `1.200` became 1.2, CRLF in a cell became LF, a joined file's names
became a record, and MongoDB's numbers were rounded. Two files gave one phone number two kinds, and so two owners. Half a
surrogate pair became U+FFFD, and merged keys.

**Cause.** Each reader took its library's lenient reading, and each file was judged alone.

**Fix.** Input with two readings is refused before anything is written, with the flag that settles it. A column is held to a
sample of the table. A second test beat that with two imports side by side, so an import now looks again after its first value of
a unique field. If both first values are the same number, both are written before one import stops. The UTF-16 decoder has no
strict mode, so its output is checked for replacements.

**Test.** `TestCSVWithTwoReadingsIsRefusedUntilOneIsNamed`, `TestNoCellOfCSVChangesSilently`,
`TestMongoDBsBareNumbersKeepEveryDigit`, `TestAnImportStopsAtOnceIfAnotherGivesAUniqueFieldAnotherKind` and
`TestUTF16IsReadExactlyOrRefused`.

A third test had `--if-absent` skip that first value. The look is now repeated after each batch until the table has a
value, and those batches double in size. So about as many values may be written before the stop as were skipped.
