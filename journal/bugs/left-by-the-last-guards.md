# What the last fixes of guards and backups left (open)

**Found by** a tester, on real processes, at 22d6048f. Each has a control that passes. The causes are by reading, and no fix has been tried.

| How it showed | Cause | A way to fix it |
|---|---|---|
| A place is emptied and used again, and the earlier backup is then put back there. `restore`, `backup verify` and `backup` take it without a word. 676ecac6 refused it, and 0.2.0 had no such check. | `LastCut.Judges` passes over a manifest with another id, so that two stores with one name do not refuse each other. | The catalog keeps a note for each name and id, or the name has the endpoint in it. |
| Beside two sound backups whose places have one name, 10 of 30 revocations warned that a backup lacks them. | They overwrite each other's note. | The same |
| With one node of three dead, `certs revoke` of a second stopped all shards without `--force`. The operator's machine could not reach that node. | `refuseToStopShards` counts a node that is up, but whose handshake fails, as dead and not as a user of the certificate. | Count it as a user if the certificate names its host. |
| West is promoted for a trial. East hands over to north, and takes the writes back. Undoing the trial then revokes west's own keys. 676ecac6 kept them. | `undoesTrial` takes any later promotion of east for one that may have had west's keys. | Keep them if nobody has ever followed west. |

Only the first has a test, the expected failure `TestAnEarlierBackupThatIsPutBackAtAReusedPlaceIsNoticed`.
