# Three calls that cannot be served yet gave a false answer

**Found** by an outside test of 0.2.0.

- At format 5 a consistent scan got `ConditionalCheckFailedException`. It asks each shard for its token by a load without records, which has no new field
  for the gate to see, and an old leader refuses that. `RenewToken` now requires format 6.
- At format 5 `table create --offline` succeeded, and every import was refused. The Go client, which alone makes such tables, requires format 6.
- A feed for a table that is offline, or being restored or dropped, was `no_table`. It now goes as a change of the expiry does: it is refused, waits, or does nothing.

**Cost.** None.

**Tests.** `TestCallsThatLoadsMadePossibleNameTheUpgrade` and `TestAChangeThatAnOfflineTableHasRefusedNeverTakesEffect`.
