# An earlier backup passed at a reused place, and namesakes overwrote each other's notes

**Who found them.** A tester, on real processes, at 22d6048f. The first was made by [our fix for two stores of one name](bug-older-manifest-passes.md).

**How they showed.** A place was emptied and used again, and the earlier backup was then put back. `restore`, `backup verify` and `backup` took it without a word.
And beside two sound followers whose places had one name, 10 of 30 revocations warned that a backup lacked them.

**Cause.** The catalog kept one note for each name. That cannot tell two places of one name from two backups in turn at one place.

**The rule now.** A manifest has been put back if it ends before a cut that its cluster has noted of the same backup, or at the same site.
A site is a digest of a bucket's server, or of a folder's machine, volume and real path. Each backup has its own note, until another is stored at its site.

| Other ways | Why not |
|---|---|
| A note for each name and id, and no site | Both histories then leave the same two notes. |
| The endpoint as a part of the name | It changes the label of the metric, and the note under the old name would raise the alert for a week. It does nothing for folders. |
| Only the machine's name for a folder | Disks that take turns at one mount point would be refused. |

**Cost.** A `statfs` at each cut, and up to four notes for a name. `status` and the metric show the latest of those, as before. A place that is read from another machine, or by another
address, has another site, so there an earlier backup still passes. That errs towards restoring.

**Tests.** These failed without it: `TestAnEarlierBackupThatIsPutBackAtAReusedPlaceIsNoticed`, `TestAManifestIsJudgedByTheCutsOfItsOwnBackupAndOfItsSite` and `TestBackupsToPlacesOfOneNameKeepTheirOwnNotes`.
