# Revoking a node's certificate beside a dead node stopped the cluster

**Who found it.** [A reader who followed the guides](bug-deleted-directory-goes-on-serving.md#what-else-that-reader-stumbled-on). The first answer was a warning, printed after the deed.

**How it showed.** With one of three nodes down, `certs revoke` of a second one's certificate stopped every shard. `status` showed two dead nodes, and advised a give-up.

**Cause.** The command did not know who used a certificate, and the nodes cannot tell a revoked peer from a dead one.

**Fix.** The command shakes hands with each node, and so sees which show the certificate. It refuses if the margins that `roll` goes by cannot spare them. A node that does not answer counts as down,
since the status trails a death. That comes before the list is written, or the next `status --check` would revoke it after all. `--force` is for a theft that is doing harm.
`status` shakes hands with the nodes that are down, and says which of them run on a revoked certificate.

**A hole in that fix.** At first a cluster that did not answer held nothing up, and the list was written as before. A tester sent the first try to the dead node. The second try, or any `status --check`, then stopped the
cluster. Nothing is now written unchecked, so a node's certificate needs `--force` while no node answers.

**A second hole.** A tester's machine could not reach the node that used the certificate. That counted as dead and not as a user, so nothing was refused. The rule is now to assume the worst of a node that is up
and shows nothing: it may be dead, and may use any certificate that names its host (`TestARevocationAssumesTheWorstOfANodeThatIsOutOfReach`, which failed without that).

| Other ways | Why not |
|---|---|
| Nodes report their serial numbers | It is a new field, so it would not work during an upgrade, and a revoked node reports nothing. |
| The nodes refuse the list | A revocation must spread whatever the catalog's state, and a thief could then keep one from counting. |

**Cost.** One more connection for a node's certificate. `status` waits up to 2 s for a machine that is off, once the directory has a revocation list.
Where nodes are out of the operator's reach, the command waits 5 s for them, and may need `--force` even for a certificate that has been replaced.

**Test.** `TestANodesCertificateIsNotRevokedUnaskedIfThatStopsShards`, which failed before.
