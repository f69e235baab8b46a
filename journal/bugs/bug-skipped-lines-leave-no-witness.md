# `import --if-absent` skipped lines whose records were lost

**Who found it.** The test of the operator's tools.

**How it showed.** An import skipped 20 lines, a restore of directories undid the records that they had met, and the same command
exited with 0 and an empty table.

**Cause.** Only a line that was written left a token to check.

**Fix.** The refusal of `if_absent` has a token too, which is not stored. A line that was refused as a duplicate still has none,
but its import exits with 1 anyway.

**Test.** `TestASkippedLineLeavesAWitness` in test/cli, which failed without the fix.
