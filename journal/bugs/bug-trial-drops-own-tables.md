# Undoing a trial dropped the standby's own tables, and two more gaps of a switch

**Who found them.** A tester: the first on real processes, and the others by reading. Our tests then showed all three.

| How it showed | Cause | Fix | Test, which failed without it |
|---|---|---|---|
| After a trial was undone, a table that the standby had from before it followed was gone. Only another cluster could restore it. | A demotion marks every table, and the follower drops each marked one that the backup lacks. | A promotion lists the cluster's own tables, as it does its keys. They take writes again [if the trial is undone](bug-switch-during-a-trial.md). | `TestUndoingATrialKeepsTheStandbysOwnTables` |
| A switch went by one backup. The standby of another backup of the old side went on stating a lag of under a second. | Only the switch's own manifest had the time of the demotion. | Every cut of a demoted cluster has it. | `TestAStandbyFallsBehindAfterASwitchThatGoesByAnotherBackup` |
| `promote --without-backup` could pass while a unique index was being built. | The command looks first, and does not stop the follower, which may then begin one. | The catalog looks too. | `TestAStandbyIsNotPromotedUnderAFollowerThatIsBuildingAUniqueIndex` |

**Cost.** Four bytes at most in the role for each such table. Its writes of the trial stay. Where it is not known that the promotion was only a trial, it is dropped as before.

**A lead that is no bug.** An index whose first build a switch carries over does not fail on records that its types forbid. Like any restored one it leaves them out, and lists them.
