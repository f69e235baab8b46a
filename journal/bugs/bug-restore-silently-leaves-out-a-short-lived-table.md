# Bug: restore silently leaves out a short lived table

**Found by** the test of the tools for data (`restore_silently_leaves_out_a_short_lived_table`).

**How it showed.** A table that was made and dropped between two cuts was missing from a restore, without a word.

**Cause.** A backup learned of tables only at its cuts.

**Fix.** New tables begin with the backups' holds, so the backup gets such a table's last state. The catalog also counts new
tables. If the count shows one that the backup never saw, a restore of all tables is refused for the moments in between.

**Test.** `TestEveryRestoreAgreesWithAModel` and `TestDoubts/unseen_table`.

**Cost.** Data format 5. A new table keeps its changes from its first write.
