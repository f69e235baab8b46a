# Leads on backups and imports

| Lead | Verdict | Evidence |
|---|---|---|
| A restore of two dropped tables | [Real, and fixed](../bugs/bug-restore-of-two-dropped-tables.md) | `TestDoubts/two_drops` |
| A conflict beside a late manifest | [Real, and fixed](../bugs/bug-late-manifest-after-a-conflict.md) | `TestDoubts/late_manifest` |
| A restore that was killed at its end is told to drop its table | Fixed before: the message says that the table serves, and what a drop would undo. | By reading only |
| A restore runs on through a give-up or a set-back | Fixed before: it counts its records before the table serves. | `TestDoubts/lost_loads` |
| So does an import | Fixed before: it shows each shard its last token. | `TestAnImportNoticesThatItsLinesWereUndone` |
| A dead shard holds up the renewal of other tables' holds | Fixed before: renewals go side by side, each within a time. A hold that lapses is noticed. | By reading only |
| An index that was made and dropped between two cuts | Fixed before, in data format 5: definitions have times. Format 4 keeps no trace of such an index. | By reading only |
| The ten minutes for resuming an import count from its round, and not from the kill | True, since the cluster keeps each write's outcome from when it was made. Such lines are named, and never put twice. The guide now says so. | By reading only |
