# Bug: cut keeps an expiry and an index that had ended

**Found by** the test of the tools for data (`cut_keeps_an_expiry_and_an_index_that_had_ended`).

**How it showed.** A cut had an expiry and an index that had ended before it.

**Cause.** The round read the definitions, waited, and then chose its cut.

**Fix.** It reads them after the choice, with the catalog's times. In data format 4 it begins again if they have changed.

**Test.** `TestEveryRestoreAgreesWithAModel`.

**Cost.** Data format 5.
