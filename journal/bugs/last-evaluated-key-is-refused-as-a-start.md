# A LastEvaluatedKey is refused as a start

- **Found by:** The test of DynamoDB's protocol.
- **Seen:** Paging stopped at a row with empty text, a long value, a wide number or a nested field.
- **Cause:** A start key was held to rules that the row had never been held to, and rows were cut down by top-level names.
- **Fix:** Only a declared size is checked, any stored number is read, and rows are cut down by paths.
- **Test:** `TestEveryLastEvaluatedKeyIsTakenAsAStart`.
- **Cost:** None known.
