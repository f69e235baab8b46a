# Bug: stopped backup loses its place before keep ends

**Found by** the test of the tools for data (`stopped_backup_loses_its_place_before_keep_ends`).

**How it showed.** With `--keep 120s`, a run 113 s after the stop had lost its place.

**Cause.** The hold counted from its last renewal.

**Fix.** It lasts a quarter longer, and for one pause between cuts. It is renewed during those pauses too.

**Test.** `TestDoubts/full_store`.

**Cost.** A stopped backup's changes are kept a quarter longer.
