# One bit in a table's footer stopped a node at every start

**How it showed.** An independent test of the core flipped the bit that makes a table file's format 5 instead of 4. The node panicked at 4 starts of 4, and so did `extract`.

**Cause.** No checksum covers the footer in the format that we write, and Pebble believes its number. At format 5 it panics, on a goroutine of its own, so no note of the damage was left.

**Fix.** A table that names another unchecked format does not open, and counts as damaged (`pebblekv/footer.go`). That holds for a salvage and for `extract` too.

The search for siblings flipped every bit of a footer, and some 600 others at the end of a table, in `OPTIONS` and in the `MANIFEST`. It found one: two goroutines that met damage at once spoiled each other's note, so the repair could take one more start. The note is now written once.

**Test.** `TestATableThatNamesAnotherFormatIsDamaged`. The race for the note showed in 12 of some 1,000 flips, and in none of 3,000 after the fix. No test forces it.

**Cost.** One small read whenever a table is opened.
