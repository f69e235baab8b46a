# The same settings of a feed were refused as different

**Found by** the test as a new user. After `table changes --keep 24h`, the `PUT` that had made the table was `invalid`.

**Cause.** The request had a size of 0, which stands for 1 GiB, and the command had stored 1 GiB.

**Fix.** A size that is left out agrees with any.

**Test.** `TestFeedCommands`.

**Cost.** None.
