# The cursor of a feed that was off was `invalid`

**Found by** the test of resharding. A consumer's handling of `cursor_expired` did not run.

**Cause.** The shard gave one refusal with or without a position.

**Fix.** With a position it says `cursor_expired`.

**Test.** `TestChangeFeed`, which had expected the wrong code.

**Cost.** None.
