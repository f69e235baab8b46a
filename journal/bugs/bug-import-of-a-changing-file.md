# `import` took the end of a file that was being copied again for the end of its input

**Who found it.** The test of the operator's tools.

**How it showed.** 8% of the rows went in, one with a number cut short, and the exit code was 0. The same command then said that
the file had been imported.

**Cause.** The file's size, time and digest were taken only at the start.

**Fix.** Each read is followed by a look at the size and the time. A file with the same digest may be resumed whatever its time. A
CSV file that is incomplete and stays so for the whole import cannot be told from a short one.

**Test.** `TestAFileThatIsWrittenAgainDoesNotEndItsImport`.
