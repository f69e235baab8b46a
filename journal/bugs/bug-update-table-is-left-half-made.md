# `UpdateTable` was left half made when its caller hung up

**Who found it.** The test of DynamoDB's protocol.

**How it showed.** A call that added an index and deletion protection made only the index, and its repetition was refused.

**Cause.** The call is several changes, and ended with its connection. Only an SDK's own retry could finish it.

**Fix.** Once checked, it goes on for its own 50 s. If the node dies between two changes, it still takes the SDK's retry.

**Test.** `TestAnUpdateOfATableOutlastsItsCaller`, which failed without it.
