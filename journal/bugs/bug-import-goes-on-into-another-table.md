# `import` went on into the next table of the name

**How it showed.** By reading. If the table was dropped and made again while an import waited, as for its input, all further lines went over the new table's records, and it said so only at the end.
If it was killed before that, the same command began at the first line without a word, and put those lines a second time.

**Cause.** Writes name their table by name, and the import compared the table only at its end.

**Fix.** It looks at the table in each write's token, and stops at the first of another. The writes that are in flight then, 1,024 at most, still reach the new table, and the error says so.

**Test.** `TestAnImportStopsAtAnotherTableOfItsName`.

**Cost.** None to speak of.
