# Where the documents of 0.2.0 contradicted each other, or promised less than before

An outside reader who listed the promises of e3f7414d found 22 of each.

## Contradictions

| | What differed | What we did |
|--:|---|---|
| 1 | The requirements have 200,000 operations a second on 6.4 billion records, and we had not shown that. | It is a gap of the product, and the README says how far [the runs](../cluster/peak-on-a-billion.md) have got. |
| 2 | The README said only that a query with a token "fails". | It names the two errors. |
| 3 | Every page was said to report its lag, which can be unknown. | The README says so. The unknown lag is a known issue. |
| 4 | A failover raised the p99 several times, and values are spread only within a limit. | [The failover was measured anew](../speed/final-runs-format-7.md). The limit stays, and the guide to modelling links it. |
| 5 | A DynamoDB retry without a token "can count twice", though an SDK's counts once. | The fault model names the case that has neither a token nor an invocation id. |
| 6 | The fault model had no standby. | It has, and so does the Go client's `Get`. |
| 7 | A standby "answers as of" its moment, and no promise needed synchronized clocks. | It has at least that moment's writes. The promises name the two things that rest on clocks. A standby that has lost writes no longer answers. |
| 8 | The guide and the help disagreed on when `--replace` is needed. | The command names the loss, if there is one, and the guide has both steps. |
| 9 | A session's comment let a moving row be missed, and the walk's promise did not. | The comment was out of date. The promise names the ways of paging that are not exact. |
| 10 | Cursors "stay good" through a split, and no call fails. | Both have their conditions now. |
| 11 | Retired nodes were missing from two places. | Added. |
| 12 | Pages "go on" beside a stalled shard, with exceptions that were not mentioned. | The promise links them. |
| 13 | Nothing expired early, but two small jumps passed. | Those are fixed. The promises list what is left. |
| 14 | A real token was "never refused", and a node "keeps within its memory". | Both link their known issue. |
| 15 | Copies "never" became the cluster. | The promises have the exception. |
| 16 | Backups restored to "any moment". | The README links which, and the help names the exception. |
| 17 | Old calls "go on working" through an upgrade. | The guide links the changelog's exceptions. |
| 18 | `:no-scans` "or" `:no-feeds` was to stop a copy of the table. | The help says both, and what the key can still do. |
| 19 | Two alerts overstated what a full disk and a silent catalog stop, or leave running. | Reworded. |
| 20 | A 503 wrote nothing, but not in DynamoDB's protocol. | The list of promises links that protocol's rule. |
| 21 | Pages were short only at limits of size or work. | Or of time, or at a shard that fails. |
| 22 | A transaction's body, the count of Parity's tests, and `import`'s formats | Mended. The guide to troubleshooting is right about a second bad sector. |

## Promises that had become weaker

| | What had changed since 00d62b12 | Now |
|--:|---|---|
| 1 | A query with a token "fails". | Restored. |
| 2 | Stolen certificates, wrong memory and DynamoDB's retries were put outside the promises. | They were always so. The last is narrowed. |
| 3, 4 | Writes, and a rebooted shard, can wait for the catalog once it has had five replicas. | Stays. It is the price of [pages beside a stalled shard](../indexes/lease-extensions.md). |
| 5 | Expiry is late after all machines were off. | Stays. Such a stop [cannot be told from a jump](../bugs/bug-clocks-that-jump-ahead.md), and deleting early loses data. |
| 6 | Format 3 upgrades only by way of 00d62b12. | Stays, and is tested. |
| 7 | 0.2.0 was slower than the release before. | [Partly regained](../speed/final-runs-format-7.md): the tails, and not the CPU. |
| 8 | Reads wait for a follower, and one dead and one starved node stop a shard. | The wait stays, since paused clocks gave wrong answers without it. The collapse is [much rarer](../cluster/work-does-not-grow-with-the-wait.md), and a known issue. |
| 9 | Two failures can hold up a busy unique index. | See [sign-ups in one commit](../speed/sign-ups-in-one-commit.md). |
| 10 | Pages beside a dead shard can fail. | That was newly admitted. The cases are fewer now. |
| 11 | Bulk work keeps a 25th of the time, at the cost of refused writes. | Stays. Before, builds never ended under such a load. |
| 12 | A give-up can miss any node that runs for under 0.75 s. | Narrowed to one that reaches nobody. |
| 13 | A damaged replica can wait, a build can hold up other shards, and a revoked node shows as down. | These were newly admitted. The known issues have those that are left. |
| 14 | The README no longer lists every known issue, and two wrong answers were filed as refusals. | The README names each kind and links the list, which has its wrong answers first again. Those two return an error or say that their list is incomplete, so they stay where they are. |
| 15 | A walk whose rows move fails, where it went on. | Stays, since it used to miss rows in silence. It fails only if a row may have crossed its cursor, and `inexact` gives the old behaviour. |
| 16 | A node is retired after an hour. | Stays. Until then a dead machine holds up the next power cut. |
| 17 | `chown` after a crash makes a copy, and the last 5 s can pass. | The first stays: [it leaves what a restore leaves](../bugs/bug-restore-that-truncates-nothing.md). The second is narrowed. |
| 18 | `--cursor-file` is refused into a pipe. | Stays, since it lost changes. `--exec` takes its place. |
| 19 | `--at` refuses moments around a power cut, and backups have the keys' hashes. | Both stay: the first lacked writes in silence, and a standby needs the second. |
| 20 | Keys stay suspended after a restore. | Stays, since a restore revived revoked ones. |
| 21 | Four sentences were gone from the guides. | They were cut for length, and the code still does what they said. Restored. |
| 22 | A higher `lag_ms`, 2 s beside a dead node, and more disk | The first two pay for right answers. [Fivefold levels were timed](../speed/disk-work.md#tried-and-left-out), and stay. |
