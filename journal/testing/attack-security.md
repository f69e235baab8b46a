# Attacking the fixes of bugs 8 to 18, 44, 46, 55 and 56

Someone who wrote none of them ran each attack for 8 to 35 s against three nodes of `--memory 256MiB`, with TLS, on a busy machine. Meanwhile another key wrote to its own table.
A figure is the highest resident memory of any node, in MiB, from one run. The bound is 512.

## What broke

| Attack | Before | After |
|---|---|---|
| [32 builds that include a field of 400 KB](../bugs/bug-builds-of-large-entries.md) | killed at 1,200 | 254 |
| [Large entries into ten paused builds](../bugs/bug-large-entries-into-a-paused-build.md) | 996 | 257 |
| [Pauses and resumes of a table with 1 MB of definitions](../bugs/bug-pauses-copy-the-table.md) | 762 | 216 |
| [32 unique builds that fail over keys of 2 KB](../bugs/bug-reports-of-failing-builds.md) | 706 | 457 |
| [Large entries, in a build with cgo](../bugs/bug-malloc-keeps-large-blocks.md) | 551 | [mended later](../bugs/bug-malloc-keeps-large-blocks.md) |

## What held

| Attack | Peak |
|---|---|
| Large entries under 40 keys; or made of 64 fields of 6 KB | 265 |
| Entries of 7.9 KB in 32 indexes, ready or paused | 250 |
| Those, or large entries, or 32 builds, while nodes are paused in turn | 348 |
| 32 unique indexes with values of 3 KB, under 16 keys | 438 |
| 32 builds that fail over unindexable records with keys of 2 KB, in 200 shards | 262 |
| Spreads of up to 4 KB, in 8 indexes of 24 shards | 146 |
| Drops by a name of 2 MB, by gRPC under 4 keys | 248 |
| Reads of a catalog of 1 MB by a key without rights, by HTTP, and by gRPC 900 at a time | 244 |
| 48 keys that stall their messages and read no replies: native, gRPC, HTTP | 252, 198, 347 |
| Strangers that stall a native hello or HTTP headers; and together with those 48 keys | 152, 297 |

In these the other key's writes all succeeded. In some other runs with large entries, up to 7 of 99 were `overloaded`.
Where the attacker's key was revoked under its own load, that took at most 4 s. It [failed once](../bugs/bug-revocation-under-pauses.md), in a run that paused nodes, among them at times the one that was asked.

A node with a disk from before a revocation refused the key by all three protocols in 344 tries: while the others were paused, after a kill and after a clean stop, and once they were back. An open native session was closed by the revocation.

## A second round

| Attack | Outcome |
|---|---|
| Calls left at a node that is cut off, with a revoked key or certificate | [All were made](../bugs/bug-cut-off-node-and-revoked-certificate.md) when the cut healed. Fixed. |
| Spoiled requests, through the simulation's hosts | [No panic](../bugs/bug-panic-in-a-request.md), and [one bug](../bugs/bug-check-cursor-condemns.md). |
| Peers' frames and detours (`FuzzFrame`), for nine minutes | Nothing. It leaves out the protocols between a shard's replicas, which trust each other: a node's certificate can forge any write. |
| Chaos with TLS, by a patch that was not kept: three to five nodes, four runs of 150 s, 85 faults. Meanwhile the nodes' certificate was renewed and the old one revoked some 50 times, and thieves tried each key and certificate whose revocation had succeeded | Every promise held in 121,000 calls, and no theft succeeded. |
| The systemd unit. systemd itself could not run here, so its limits were applied by hand: another user, no capabilities, a read-only system, a private `/tmp` | `systemd-analyze verify` has no complaint but the missing binary. Every system call of a node under load is in `@system-service`. The ballast is made, the marker outlasts a kill and a stop, and SIGTERM gives status 0. Reading it found [one bug](../bugs/bug-word-outlasts-its-start.md). |

**Audit entries are lost with their disk,** and that is no bug. No promise says more than that each node keeps its own, and `audit` names the nodes that it could not ask.
The node itself removes none but by rotation: `audit/` stays in place when a store is set aside, or repaired. [access.md](../cluster/access.md) says why they are not replicated.

## A third round

Someone who wrote none of it attacked the later fixes of credentials, clients and drops, on real processes at `2c1e1d71` and `6767fbea`. Each ran once, unless a count is given.

| Attack | Outcome |
|---|---|
| With a revoked admin's certificate or key, a thief gives the other two up at a node that is cut off, and creates a key there | **Broke,** 4 times in 4, twice with an old disk after `certs revoke` had succeeded. At the heal the two obeyed, though they knew of the revocation. They shelved up to 60 of 60 acknowledged writes, and all three took the thief's key. A give-up spreads without its account. |
| A Go client writes to a table half of whose shards are dead | **Broke.** Every waiting write was [forwarded](../bugs/bug-client-reaches-no-replica.md), and took the caller's memory at the live nodes. At 60 writes a second of 100 KB, 59 of 322 to live shards failed, and at 200 of 20 KB, 89 of 1,087. Without forwarding none did, and small writes did no harm. |
| 32 callers with a revoked key or certificate read and write at a cut-off node while it heals, four times | None was served. |
| The guide's rescues with TLS after a power cut: a dark node, a last copy, a lost disk, a restore of two, and a lone node | `status`, `give-up` and `certs revoke` worked, and then a valid key did. A certificate also lists tables and keys meanwhile, which the refusal's "nothing else" denies. |
| Indexes are dropped and made again beside given-up shards, duplicates are written, and the nodes return from a kill, a reboot or a pause | No record was missing, the unique build failed as it should, and the other verified. Two runs at a load of 990 did not settle in a minute, and passed on a quiet machine. Given-up nodes that woke alone answered 12 of 80 logins from the dropped index, as the guide warns of nodes that are only cut off. |

The rule for later views, a refused write's wait for its probes, and the client's `Status` were only read, and nothing was found.

## The fixes of memory and fairness

Someone who wrote none of them looked above all for wrong answers, and found none.

| Attack | Outcome |
|---|---|
| Work that waits for its share of a lane after a barrier or a latch, barriers that are dropped, and pages that take several turns | Read, and nothing found. Then 300 schedules ran with a patch that was not kept: it held a sixth of all such work back for up to 256 ms, and refused a tenth of the answers to forwarded writes for lack of room. None failed. |
| Honest callers whose calls wait 5 s for a dead shard, in a model of one pool: nine mixes of 1 to 30 keys, for a minute each | A bystander was never refused. Connections were closed only in one mix, of eight very unequal keys, and there twice. That is [the known cost](../bugs/bug-a-few-keys-take-everything.md). It was not run on real processes. |
| The second start of a build with cgo, by reading | It could [loop for ever](../bugs/bug-malloc-keeps-large-blocks.md). Fixed. |
| 48 keys write large entries to ten indexes | **Broke:** [the lag passed 2 s](../bugs/bug-burst-of-large-entries.md). Partly fixed. |
| 100 keys write large records | **Broke:** [another key's were refused](../bugs/bug-large-writes-beside-many-keys.md). Fixed since. |

## Large requests beside many keys

The author of [the queues](../bugs/bug-large-writes-beside-many-keys.md) ran these for 10 s each, once, on a machine at a load of 45 to 80. Records had 390 KB. Another key meanwhile made small calls,
and each second at each node a large put by each protocol, a large get and a large update. A cell gives how many of its large calls failed, of 123 to 150, and of its small ones, of 4,000 to 9,600.

| Attack | HTTP | gRPC | Native | Peak |
|---|---|---|---|---|
| 100 keys put | 0, 0 | 4, 3 | 3, 5 | 251 |
| The same before the fix | 92 of 178, 222 | | 39 of 120, 17 | 210 |
| One key puts on 32 connections | 0, 0 | 0, 0 | 0, 0 | 219 |
| Strangers put | 0, 0 | 0, 0 | 0, 0 | 201 |
| 100 keys put, and hang up after 60 ms | 0, 0 | 0, 0 | 0, 0 | 246 |
| 100 keys get from one shard | 15, 88 | 2, 2 | 2, 2 | 199 |
| 100 keys query for whole records | 1, 2 | 2, 4 | 2, 9 | 208 |
| 100 keys get, and read no replies | | | 3, 10 | 198 |
| 200 keys stall their puts, by HTTP and the native protocol together | 0, 0 | | | 224 |
| 400 keys put, by all three together | 21, 0 | | | 313 |
| 150 keys put by all three, while the nodes are paused in turn | 0, 0 | | | 272 |

The gets filled the lane of their shard, which refused the other key too. Most other refusals were for memory, and [that is open](../bugs/bug-large-writes-beside-many-keys.md#what-is-left).
An earlier round at a load of 140 to 200 peaked at 325, but counted gRPC's own errors as successes. When the nodes got so little CPU that the other key asked for more than each attacker got through,
up to a sixth of its large puts by HTTP and gRPC were refused beside 100 keys, and a third beside 400.

## Not attacked

Bugs 10, 14, 18 and 46 only got their own scripts again, which pass. No attack ran for minutes, on more than three nodes, or from a client faster than Python.
An index shard's queue of changes is bounded for each shard (32 MB) and not for the node. No load here filled several, once large entries were held back for builds too.

Both are fixed since: [the give-up](../bugs/bug-give-up-under-revoked-credentials.md), whose three scripts then passed, and [the forwarding](../bugs/bug-client-reaches-no-replica.md).
