# A backup from before a re-imaging, beside a reboot (a wait that stays)

**How it showed.** An outside check re-imaged a node, later restored it from a backup that was older than that, and rebooted another node in the same seconds. 27 shards waited for an operator, and the check demanded that they heal.
The same seed now holds, but only because a re-imaging takes longer, so that the run ends before that round.

**Why the wait is needed.** The backup is of the node's former store, whose replicas the shards have long removed. To restore it is to lose the present store, N. Call the rebooted machine R, and the third X.

1. R has rebooted on its own disk.
2. N and R committed a write that had not reached X. R was then restored from a snapshot of a moment before, and the wrong volume was mounted on N's machine.

R, X and the catalog hold the same bytes in both. In the second, going on loses the write, and mounting N's volume saves it. A tie-break does not help, since X was not in every majority.
So this is a reboot within ten seconds of a death.

**What holds.** `status` names the node, one `give-up` ends the wait, and no write is lost in the first history: `TestABackupFromBeforeAReImagingWaitsBesideARebootAndIsNamed`.

`test/outside` demands the same of real processes under load, and then its whole audit, in the fault `backup from before a re-imaging`.
With four nodes and seed 270802 that held, in 40,061 calls.
