# Two callers both enable a stream

- **Found by:** The test of DynamoDB's protocol.
- **Seen:** Two callers both succeeded, and one got a view that the table did not have.
- **Cause:** The label and the feed were set whatever had happened since the check.
- **Fix:** Each step rests on the table's version, and on the stream being as the call left it.
- **Test:** `TestNoFeedIsSwitchedOnUnderAnotherCallersStream`.
- **Cost:** Format 5, and one more read of the catalog for each step.
