# Bug 5: after a restore a token passed for another write

**How it showed.** A table's shard was restored and its index was not. A query with the token of a new write omitted that write, with no error (`token_misses_its_write_though_the_catalog_is_up`).
The token of a lost write passed too, once the shard had got as far again.

**Cause.** A token named only an LSN, and a restored shard uses those again.

**Fix.** A base shard logs the crash vector, as a unique index does. When two replicas have rebooted since, it begins an *era* with a random id before any write (`base/eras.go`).
A token names its write's era. Index shards get every era with their feeds, so they judge a good token without asking. A token whose LSN is in another era waits for a word from the source:
if the index agrees with that, the token is `invalid`, and if not, the index is rebuilt. Both clients keep a position for each era.

| Option | Verdict |
|---|---|
| Name the leader's timeline | A client cannot tell which of two timelines follows the other, so a session would grow with every election. Old timelines are forgotten, too. |
| Only let LSNs jump | The lost history may have jumped further. |
| **An era for each possible loss** (chosen) | It is rare, so all can be kept everywhere. |

The simulation then found a sibling. An index that did not yet know of the restore passed a lost write's token, checked the row at the restored shard, and dropped it. A check now carries the token's position.
So does a login's, and a login that has waited out a restored index's doubt has its tokens judged again (`TestALoginWithALostWritesTokenIsRefusedBeforeItsIndexHasHeardOfTheLoss`).

**Tests.** `scenarios/eras_test.go`, `TestASessionKeepsAPositionForEachEra`, and its like in Python. The simulation asks with old and new tokens after a loss (`listing.go`).
The planted bugs are `token-ignores-era` and `check-drops-lost-token`.

**Cost.** Tokens have format 2, which is one byte longer, or ten after a power cut. A session grows by one position for each shard that it writes to after a power cut.
A base shard logs one command for each reboot. Each index shard keeps about 30 bytes for each era of each source, for good. A session with a lost write fails until it is begun anew.
