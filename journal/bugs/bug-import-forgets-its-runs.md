# `import` gave an email to a line that came too early, and put lines twice after a new index

**Who found it.** The check of the promises, and the test of the operator's tools.

**How it showed.** A duplicate was held back until its batch was done, and so took an email that a later line had freed. After a
kill and the creation of a unique index, the resumed import undid 68 and 124 acknowledged updates in two runs.

**Cause.** Nothing showed which value a line gives up, and holding duplicates back only guessed at that. A resumed batch worked
its runs out again from the present indexes, and then took a written line for one that had never been sent.

**Fix.** The reader of a batch asks for the unique fields of its records, and joins lines by their old values too. The runs are
saved with the batch. Holding back is deleted. This costs a query for each key, in tables with a unique index.
On a busy machine 40,000 lines took 5.4 to 6.0 s, against 1.7 to 1.9.

The test of this fix killed the import before a refusal was saved, and the line then passed, since a later one had freed its value.
Such a later line now waits for the next round (`TestARefusedLineStaysRefusedAfterAKill`).

**Test.** `TestAnImportEndsAsIfItWentLineByLine` and `TestANewUniqueIndexMakesAResumedImportPutNoLineTwice`.
`TestBadLinesCostOnlyThemselves` has 0.1.0's order again.
