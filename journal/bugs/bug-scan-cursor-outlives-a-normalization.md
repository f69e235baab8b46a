# A scan's cursor outlived the normalization of its index

**Who found it.** The check of the promises.

**How it showed.** A scan of a unique, case-insensitive index from data format 3 spanned the rise to format 5, and had 200 of 400
rows twice.

**Cause.** A cursor names its index's definition only from format 5 on, and that very rise replaces such an index by one with
other keys.

**Fix.** The catalog notes that the index was normalized later, and a cursor without a definition is `invalid` there. One from
format 4 still passes at an index that is dropped and made again.

**Test.** `TestAScansCursorOfFormat4DoesNotOutliveTheNormalizationOfItsIndex` and `TestAUniqueIndexOfTheOldTextRuleIsNormalized`
hold the two halves. The tester's script, which needs the old programs, showed the failure.
