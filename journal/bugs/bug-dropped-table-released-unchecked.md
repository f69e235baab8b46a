# A dropped table was let go though its copy lacked a file

**Who found it.** The test of the operator's tools.

**How it showed.** `backup` named the missing file, but only after the cluster had deleted the table.

**Cause.** The files were checked after the cut that ends the hold.

**Fix.** That cut checks them first, and copies the table again.

**Test.** `TestDoubts/lost_file_of_a_dropped_table`, which failed without the fix.
