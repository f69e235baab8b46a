# An older manifest that was put back passed for the latest

**Who found it.** We did, when we [encrypted backups](../features/encrypted-backups.md).

**How it showed.** With an earlier `manifest.json` in its place, `backup verify` said that the backup was whole. `restore` brought back the older records, and a running `backup` went on without a word.

**Cause.** That manifest is genuine, and all its files are there.

**Fix.** The cluster was already told of each stored cut, for its alerts. `verify` now compares with that if it is given a cluster. So does a `restore` into the backup's own cluster, which then wants `--at`.
A backup warns, and goes on from the older manifest, which mends it. A standby already refused to go back.

| Other ways | Why not |
|---|---|
| A counter or a chain of hashes in the manifest | The older one has a sound one too. |
| Look for later files that the manifest does not name | A crash leaves such files, and whoever can write can delete them. |
| A note beside the key's file | Each machine that reads the backup has its own copy of that. |

**What no fix can cover.** Once the cluster is lost, a place that was set back has the same bytes as one whose backup stopped then. Only its owner knows when the last cut should be.

**Cost.** One status at the start of a backup or a restore. The cluster knows a place by its name, so a folder that is read under another path is not compared.

**The fix's own bug.** A tester backed up to two servers with one bucket and prefix, and the earlier of the two was refused. From format 7 the cluster notes the backup's id too, and only then compares
(`TestAnotherBackupToAPlaceOfTheSameNameIsNoManifestThatWasPutBack`). That let a whole earlier backup pass in a later one's place, [until we noted sites](bug-earlier-backup-at-a-reused-place.md).

**Test.** `TestAnOlderManifestThatIsPutBackPassesForTheLatestNowhere`, which failed before.
