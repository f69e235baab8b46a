# Bug: restore goes on with another table's records

**Found by** the test of the tools for data (`restore_goes_on_with_another_tables_records`).

**How it showed.** A second `restore --as` went on with the half loaded table of the first, and served a mixture.

**Cause.** A table's origin named the backup and the moment, but not the table.

**Fix.** It names the table's id too, and any mismatch is refused. So is another number of shards.

**Test.** `TestDoubts/another_restore`.

**Cost.** A restore that 0.1.0 left unfinished must be dropped, and begun again.
