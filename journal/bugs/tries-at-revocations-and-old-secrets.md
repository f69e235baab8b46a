# Tries at revocations that do not arrive, and at older secrets (open)

We had listed these three ourselves.

## A node that is cut off takes a revoked key

`TestANodeThatIsCutOffRefusesARevokedKey` shows it, as an expected failure. A trial made a node take no credentials unless the catalog had answered its last heartbeat, by one more term in `keysUnconfirmed`.
The revoked key was then refused, and `TestKeysWorkWhileTheCatalogIsDown` failed.

Any rule fails alike. The node hears nothing in either test, and must refuse the key in one and take it in the other. So does a pair that is cut off with a shard's majority, and only such a group can give a thief any record.
An admin's certificate passes the same check. Keys must work while the catalog is down, so the trial was taken back.

## A promoted standby takes a key that was revoked after the last cut

**Narrowed.** `api-key revoke` succeeded up to a cut before the backup knew. It now waits for two more cuts of each backup that follows, and says so if they do not come in ten seconds.
`TestARevocationIsInTheBackupWhenItsCommandEndsOrElseThatSaysSo` failed before. The command takes about a second longer beside such a backup.
A tester showed that at first another backup's cuts passed for those of a dead one. From format 7 they go by its id. One that has been down for longer than its `--keep` has no hold, and gets no warning.

**Still open,** as that test's expected failure: the backup is down, a program revokes the key, or the standby is promoted without its backup. The standby then has the same bytes as if nothing had been revoked.

| Other ways | Why not |
|---|---|
| Suspend all followed keys at an unplanned promotion, as after a restore of directories | Every application would be shut out just when it must move, and the operator's list of revocations may be in the lost region. |
| Have `promote` read `revoked-keys/` | Each cluster has its own directory, and the records name a key by its id there. |
| Refuse a revocation while the backup is down | That keeps a leaked key alive where the data is. |

Nodes on block-exact snapshots have the bytes of a power cut, after which keys must work. [The case of rescuers](../cluster/rescue-certificates.md) has the ways that were weighed. Neither that nor this table was built.

## An older key's secret follows from its access key id and a disk

`TestAnAccessKeyIDAndADiskGiveNoSecret` shows it, as an expected failure. No fix exists for a key that is in use:

- Its id is the secret masked by its hash, and applications have that id. Every disk and backup since its creation has the hash, so to encrypt it now would protect only later disks.
- A node with a certificate of 0.1.0 shares no secret with the others but the catalog. Whatever lets it check a signature lets the thief of its disk make one.

To refuse such ids would not take back the ones that were sent, and would stop programs that follow the guide. The way out is a new key, as `api-key aws` says.
