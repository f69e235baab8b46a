# `import` gave an email to a line that came too early, and put lines twice after a new index

**Who found it.** The check of the promises, and the test of the operator's tools.

**How it showed.** A duplicate was held back until its batch was done, and so took an email that a later line had freed. After a
kill and the creation of a unique index, the resumed import undid 68 and 124 acknowledged updates in two runs.

**Cause.** Nothing showed which value a line gives up, and holding duplicates back only guessed at that. A resumed batch worked
its runs out again from the present indexes, and then took a written line for one that had never been sent.

**Fix.** The reader of a batch asks for the unique fields of its records, and joins lines by their old values too. The runs are
saved with the batch. Holding back is deleted. This costs a query for each key, in tables with a unique index. A refusal that a
kill has kept from being saved is still tried again on resuming, and may then pass.

**Test.** `TestAnImportEndsAsIfItWentLineByLine` and `TestANewUniqueIndexMakesAResumedImportPutNoLineTwice`.
`TestBadLinesCostOnlyThemselves` has 0.1.0's order again.
