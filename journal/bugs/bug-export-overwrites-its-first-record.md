# `export` wrote its summary over its first record

**How it showed.** After `export orders /dev/stdout > file`, which exited 0, the file began with "Exported 3 records", and its first record was gone. In a pipe the summary was a last line that is no record.

**Cause.** The path opens standard output a second time, with a position of its own. The summary then went out by the first.

**Fix.** There is no summary if the path leads to standard output, as there is none for `-`.

**Test.** `TestCommands/transfer`.

**Cost.** None.
