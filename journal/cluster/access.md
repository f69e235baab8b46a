# Certificates, rights and the audit log

**The problem.** Someone followed our guide to add a machine. That overwrote the one certificate that all nodes shared, and the next node to restart could be
verified by no client, while `status --check` passed. They also found that no certificate could be revoked, that the key for monitoring read every
record, that any key saw every schema, and that nothing said who had dropped a table. The choices below were settled by argument. We built only those that we chose.

## Revoking a certificate

| Option | Why not |
|---|---|
| Serial numbers in the catalog, like API keys | A certificate works while the catalog is down, so its revocation must too. And whoever stole one could revoke all the others, for good. |
| Certificates that last hours | The CA's key would have to be online, and a missed renewal would stop the cluster. |
| A file that the operator copies to each node | It is kept, for a split network. Alone, it is one forgotten machine away from failing in silence. |
| One signed list, where the highest number wins | Two copies of the CA's folder make two lists with one number, and the loser's revocation is undone. |
| **Signed lists, where any list counts** | Chosen. They are ordinary X.509 revocation lists, and merge in any order. |

The node that is told tells all others, and saves the lists in its data folder. For the nodes that it misses, [every link carries the lists](../bugs/bug-cut-off-node-and-revoked-certificate.md), and each node swaps them with four others at its start.
A list never goes stale, since a node that is cut off must go on serving. So a node that reaches nobody who knows still accepts the certificate, and the command names such nodes.

Each connection with a certificate repeats its handshake's check once a second. A register of all connections would end them sooner, but would need a hook in each of the
four kinds, and in the client. Calls by gRPC and HTTP are also checked one by one. A message on a framed connection is checked only if the count of revocations has risen.

**Measured** on three nodes on one busy machine, with two clients writing by HTTP, about 450 writes a second in all. Each phase lasted three to five seconds. No write failed.

| Phase | Slowest write |
|---|---|
| Quiet | 12 ms |
| Renewing all three nodes' certificates, three times | 5, 5 and 6 ms |
| Revoking the three old ones at once, which ends every connection between nodes | 62, 109 and 58 ms |
| Revoking one node's current certificate, which is a failover | 409 ms |
| Giving that node a new one, without a restart | 10 ms |

An idle connection of a revoked admin ended 0.95 to 0.96 s after the command returned, in three tries. It had been opened just before, which is the worst case.

**What we nearly missed.** A node that was down during a revocation would accept the certificate between opening its ports and hearing from a peer. That is
milliseconds, but a thief can knock all day. So bearers of certificates wait for the first exchange, which takes a second at most.
Also, a node calls others for its HTTP clients under its own certificate. When an old one is revoked, such a call must be `unavailable` and tried again, and not `unauthenticated`.

## What a key sees

Clients route by a copy of the catalog, so we had given it to all, and struck out what we knew to be secret. Now a delta is built from what the caller may see.
Hiding a table turned the Go client's `forbidden` into `not_found`, which sends an operator looking in the wrong place. So a delta also names the tables that the key may know of, and the
client refuses any other itself, in the same words whether it exists or not. Ids and versions still show how often the catalog changes.

`*:metrics` sees the names of tables and indexes in labels, because the alerts need them. There is no `orders:metrics`: nobody has asked for it, and most series are the node's.

## The audit log

It could have been a table in the catalog, and so replicated. But strangers could then cause Raft writes, and nothing would be recorded while the catalog is down, which is when
`give-up` is used. So each node writes its own files, and `ledgerline audit` asks them all. The price is that entries are lost with their disk, unless they are shipped.

A change is synced before it is attempted, so a crash cannot hide it. If the disk is full the change goes on, since dropping a table is the way out of that.
The usual library for rotating logs cannot sync, so the rotation is our own dozen lines.

A bound on size lets an attacker push the evidence out, so refusals, changes to schemas and changes to the cluster each have their own files. Older changes to schemas are
[kept by caller](../bugs/bug-audit-entries-pushed-out.md). In a flood of 66,588 guessed keys in 21 s, the file of refusals reached 4,853 bytes.
