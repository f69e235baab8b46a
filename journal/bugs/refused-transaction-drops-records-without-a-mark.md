# Refused transaction drops records without a mark

- **Found by:** A test of suspicions from reading the code.
- **Seen:** Refused parts came without the records that they had asked for.
- **Cause:** Every refusal was cut to the 1 MiB that may be logged.
- **Fix:** Only the logged copy is cut, and a part that has lost its record is marked.
- **Test:** `TestEveryProtocolTellsWhatBecameOfLargeWrites`, `TestARefusalThatHasLostItsRecordIsMarked`.
- **Cost:** A refusal may have 12 MiB.
