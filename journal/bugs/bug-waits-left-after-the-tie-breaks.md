# Waits that stayed when the tie-breaks went (open)

A review of the known bugs listed these. Both rules that 0.1.0 added to shorten such waits had lost writes, so we added no other that lets a doubtful disk go on. We wrote no code for any of them.

| Case | Why it stays | Expected failure |
|---|---|---|
| A reboot, or the return of a demoted voter, beside a dead machine | The surviving disk is the same bytes as a snapshot from before writes that only the dead one has. | `TestAConnectedMajorityDoesNotWait` |
| Two long stops beside a dead member of the catalog | The two see the same if the third gave them up, took writes, and then died. | The same |
| A reboot beside a dead mover of a joint group | [Fixed since](bug-60-zone-lost-during-a-move.md), for the mover that comes in. | None |
| An adopted old backup gives up the rest, and outranks them | It looks the same as a survivor that lagged. Either side may have confirmed writes, and the operator has chosen. | `TestTheLiveClusterOutranksAnOldBackupThatGaveItUp` |
| A table's last copy is still joining, or a split has lost its parent's last rows | No disk is known to have all the records, so serving would deny some. | `TestAGiveUpGoesOnFromALastCopyThatIsStillJoining`, for the first only |
| A stale disk that is over half full | The only room to be had is that of the shelved replica, which may be the last copy of some writes. | `TestAStaleDiskOverHalfFullIsRebuiltUnaided` |
