# A DynamoDB retry is made again in the next table

- **Found by:** A test of what the documents admit.
- **Seen:** One increment was made in a table and in its successor.
- **Cause:** A retry is signed anew, so its stamp followed the drop.
- **Fix:** A drop hands on up to 1,024 calls, whose retries are refused. The first attempt refused all retries for five minutes, and rightly failed an existing test in which a new call is retried.
- **Test:** `TestARetryThatIsSignedAfterTheDropIsNotMadeAgainInALaterTable`.
- **Cost:** Format 5, and up to 8 KB in a definition. After a busier table, all retries of SDKs get 503 for five minutes.
