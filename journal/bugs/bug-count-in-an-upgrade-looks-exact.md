# A count during an upgrade looked exact

**Who found it.** The test of upgrades.

**How it showed.** Until the format rose, a count that took several calls added up pages, and could miss or double a row that
moved. Nothing said so.

**Cause.** A node of 0.1.0 cannot go on with a census.

**Fix.** Such replies have `inexact`. The Go client returns `ErrInexact` with the count, Python warns, and the command says so. A
count that only old nodes answer is as in 0.1.0. A census could ride in a cursor that old nodes take for the start of the range.
That was not built, since every count of over 1,000 rows would then read its whole table.

**Test.** `TestALongCountDuringAnUpgradeSaysThatItIsInexact`.
