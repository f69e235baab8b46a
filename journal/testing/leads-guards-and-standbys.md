# The leads of four tests of 0.2.0

Testers of the guards, the standby, the clients and the guides each left leads that they had not shown. This is what became of them. "Not run" means that the lead is still open.

| Lead | Outcome |
|---|---|
| **Guards** | |
| A rescuer's status shows a failed index's values, and a refusal prints U+009B raw | [Fixed](../bugs/bug-status-key-sees-keys-in-a-failure.md) |
| `top` shows keys and values to a `no-scans` key | Fixed: it is refused. |
| `DescribeTable` is refused to `*:status` | Fixed: it asked for the right to read. `TestTheGoSDK` failed before, and now also shows that such a key gets no item. |
| A scan that retries too early gets no page under a rate | [Left](../bugs/bug-rate-starves-an-index-scan.md): it starves only itself. |
| A `no-scans` key's count reads the table, or is refused after `after` | [Fixed](../bugs/bug-count-scans-for-a-no-scans-key.md) |
| A filtered scan of long lists makes 500,000 entries in one turn | No bug by reading: since 6a2dd2b23 each entry counts towards a page's 2,048. |
| A revocation waits for a standby's restore | [Fixed](../bugs/api-keys-stop-a-standby.md) |
| An older manifest passes `verify` | [Fixed](../bugs/bug-older-manifest-passes.md) while its cluster can be asked |
| The audit log loses entries | [Three ways fixed](../bugs/bug-audit-log-loses-entries.md) |
| Revocations that do not arrive, and older keys' secrets | [One narrowed, and the rest open](../bugs/tries-at-revocations-and-old-secrets.md) |
| **Standbys** | |
| A follower that restores one table stops all others | Open, and in the known issues. See below. |
| The check of tokens misses a loss across a split | [Fixed](../bugs/bug-tokens-of-lost-shards.md) in the code that it shares with queries. It was not staged on a standby. |
| A restored table has no token until the next cut | [Fixed](../features/switchover.md#a-shard-that-may-have-lost-writes) |
| A demoted cluster's cut-off index answers without a lag | Shown, and [fixed](../bugs/bug-cut-off-index-misses-a-demotion.md) |
| A standby was 4 to 17 s behind | [Traced to late cuts, and fixed in part](../bugs/bug-cuts-are-refused-with-the-writes.md) |
| Clocks that creep go unnoticed by a backup | Shown, and [fixed](../bugs/bug-clocks-that-creep-or-began-fast.md) |
| Calls hung once after `promote`, and a short-lived table was missing once | Not run. Neither had repeated, and the second was probably the load's own drop. |
| **Clients and imports** | |
| A `ClientRequestToken` for other tables | [A trial was taken back](../features/token-holders.md#a-token-for-other-tables-a-trial-that-was-taken-back). One of 100 items is [fixed](../bugs/bug-token-holder-breaks-short-keys.md). |
| A later line overtakes one that was refused as overloaded | [Fixed](../bugs/bug-import-resumed-late.md) |
| `import --changes` skips a change whose record a give-up has lost | Not run. It is one more part of a transaction that a loss leaves, and the guide says to move in again. |
| An export polls away a key's rate | [Left](../bugs/bug-clients-gave-up-or-stayed.md): the calls are needed. |
| `table create --offline` succeeds at format 5 | Fixed: it is refused. |
| An offline table ignores its protection | [Fixed](../bugs/bug-offline-table-passes-for-a-restored-one.md) |
| TypeScript's 1e21, and a `watch` that waits for good | Fixed: [one](../bugs/bug-typescript-arguments.md), [two](../bugs/bug-clients-gave-up-or-stayed.md) |
| Unreadable manifests beside a second SeaweedFS | No bug: the two servers shared their sockets. |
| Two of 2,000 exports died in silence while they were paused and resumed | Not repeated: 2,000 exports of 2,000 records were paused and resumed at random, and all were whole. |
| Transactions time out during splits at 60 ms, refused retries are logged on a full disk, and young stream positions are refused | Not run |
| **Guides and messages** | |
| A switch needs new clients, and each cluster its own `--certs`; a following backup needs its renewed certificate | The guides say so. |
| `COPY` needs `--quotes=false` and `--format csv`; only an admin sees callers in the console; a `bigint` and `JSON.stringify`; Python's base exception | The guides say so. |
| `pg_dump`'s file is "malformed JSON" | Fixed: the message names SQL (`TestADumpInSQLIsNamedAsSuch`). |
| `dev --tls` hides its certificates, and TypeScript blames an index for a version that is a string | Both messages are mended, without a test. |
| `promote` without the backup's key advises `--without-backup`; `--retain 7d` is refused | Fixed |
| `backup prune` asks for `accept-time` up to a minute after it was run | Left: a backup asks for the time once a minute, since each status calls every node. |
| The console counts no records of a table without an index | Left: it would take a new field of the status. |

## A follower that restores one table

The catalog has one cut for all of a standby's tables, and each reply's lag and `promote` go by it. If the others went on, the restored table would begin to serve from its older moment under a later cut. It would
understate its lag, and a new follower would skip its changes in between. So each table would need a position of its own in the catalog, in the lag and in `model/standby.pml`. We did not build that.
The lag that is stated meanwhile is true, and a new table is empty unless it came by a restore or an offline import.
