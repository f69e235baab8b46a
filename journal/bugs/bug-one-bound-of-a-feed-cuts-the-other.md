# Raising one bound of a feed cut the other

**Found by** the test as a new user. `--max-shard-size` alone cut a week to 24 hours.

**Cause.** The command always sent both flags' values.

**Fix.** A bound that is not given stays as it is.

**Test.** `TestFeedCommands`.

**Cost.** None.
