# An index's scan cursor did not read back as it was written

**Who found it.** The fuzzer of the full checks, by chance.

**How it showed.** `FuzzScanCursor` failed in one run.

**Cause.** `parse` did not note that the cursor named its index. No caller saw that, since a scan sets it afterwards.

**Fix.** `parse` notes it.

**Test.** A new seed of `FuzzScanCursor`, which failed without the fix.
