# Switching over: one primary, and no claim without a check

## The problem

Outside tests of version 0.2.0 showed that a planned switch could lose 53 of 120 orders while `promote` claimed every write, that the guide's own
steps could put an old backup over the primary, and that nothing stopped both sides from taking writes. The model had covered only the follower's
writes. The roles, the manifest and the supervisors were in no model, and each test took the steps once and in order.

Alternatives that are not said to have been built lost by argument.

## Which side takes the writes

The clusters share only the manifest, which is replaced by compare-and-swap. So a promotion and a call-off each change it first, and only one can win.

| Question | Chosen | Lost, and why |
|---|---|---|
| Where a promotion is noted | In the manifest. The backup's next save fails, and it reads the note then. | A file of its own: one more read for each cut, and no order with a call-off. |
| When | Just before the catalog's change. A `promote` that dies in between leaves no primary until it is run again. | Afterwards: a call-off could pass in between, and leave two. |
| No right to write there | `promote` warns, and goes on. | Refusing: the bucket may be read-only just when it is needed. |
| When a note no longer counts | Once the cluster has been a standby and been promoted, or an operator has taken it back by its ID. | At any change of the role: `promote --without-backup` on the old side would then end it. |
| A `demote` that is still running at a call-off | The manifest counts call-offs, and a run claims every write only at the count that it began with. Each run raises the epoch, which fails a call-off that is under way. | Noting the demotion's time as called off: after an interrupted call-off, `demote` could never succeed again. |
| Older programs | The manifest has a new format only while it names a successor. Step 9 then needs the new `demote`. | Keeping the format came first, and an old `backup` erased the note. A new format for every manifest would stop the follower of a standby that is upgraded second. |

This narrows the time with two primaries and does not close it. An old side that reaches neither the bucket nor its `backup` cannot know. Closing it would take a
lease from the bucket for every write, and then the bucket's outage would stop the primary.
`TestAnOldSideCannotTellAPromotionFromAStoppedBackup` stages both histories. In one the backup has stopped, and the cluster must serve. In the other the standby has been promoted too, and the old side has heard nothing more.
Nor can the standby wait instead, since a lost region and one that is cut off look the same to it.

## Consent

`--replace=ID` is a hash of the demotion and the backup. A bare `--replace` does no harm where nothing needs consent, so a unit file of 0.2.0 goes on following.

The first rule for a stale backup was "its cluster has not taken over since this one did". `model/switchover.pml` broke it twice, in under a second each:

1. A call-off that is interrupted has wiped the manifest's marks, though its cluster is still demoted. That cluster's later cuts then passed for a primary's. So each cut now notes whether its cluster was demoted.
2. A trial's backup says for good that it took over. At a later demotion it was offered an ID. So a backup that has ended gets none, and a takeover counts only if it is later than this cluster's last promotion or call-off.

Any other backup must have a cut from after the demotion. That compares two clusters' clocks, but a wrong answer there only offers or withholds an ID.
One case is left: a trial that could not be noted, whose backup was stopped before its cluster was demoted. Its ID is offered, with a true account of what it lacks.

The command exits for a stale backup, and does not wait. A supervisor starts it again, and a person is told what to do.

The other flags of consent were read for the same mistake. A node's `--accept-data-loss` and `give-up` name their loss, and `--accept-lost-writes` has its `--at`.
`--without-backup` and `--accept-partial-cut` belong to a command that ends, and that does nothing once it has succeeded.

## A shard that may have lost writes

| Option | Result |
|---|---|
| The shard refuses reads and index shards' fetches from the start of an era until the follower has checked it, and logs that. | Chosen. A power cut on a standby now stops its reads until the follower runs. |
| The same, kept in the leader's memory | Every election would need the follower. |
| The catalog marks the table once it hears of the era | Reads in between are wrong. |
| The shard asks the catalog for the tokens itself | It would serve without a follower, but is a second way to check tokens, with a call from every shard to the catalog after a power cut. |

Refusing fetches matters: an index that was set back with its table would otherwise catch up with nothing, and state no lag.
A follower of 0.2.0 would never end the wait, so the follower asks for it, in `Following.checks_eras`.
The follower checks beside its steps too, since its own writes can wait for a unique index that waits for the check.

A table without a token of the last cut is restored again. Trusting it would have kept the losses of 0.2.0 for good.
So that a follower which dies just after a restore need not begin again, the first token is noted before the table serves.

## Commit times that are ahead

The first version refused `--at` wherever a cut was beyond the agreed time. Three older tests failed at once: that time also loses every power cut, by 8 to 15 s in those tests.
So a cut must also be ahead of the backup machine's clock. Keeping commit times under the agreed time lost for the same reason: they would fall behind after each outage.

That left a jump that no backup sees, since none cuts until the true time has caught up. [The catalog now keeps those](../bugs/bug-jump-between-two-cuts.md).

## The model

| Scope | States | Time |
|---|--:|--:|
| Two operators, three commands | 1.8 million | 8 s |
| One operator, five commands | 12.9 million | 50 s |
| The same, with a bucket that the standby may only read | 8.8 million | 27 s |

Each of its ten rules breaks it when taken out.

## Interrupted steps

`TestSwitchesThatAreInterruptedRepeatedAndCalledOffLoseNothing` runs the real commands, with all four supervisors left on and an application that writes to both sides.
It kills and repeats steps, calls switches off, and cuts either side's power. Writing it showed a gap that the model cannot, since it checks no progress:
after a killed `promote` and a call-off, the standby refused its follower, and advised `promote`, which would have made an unplanned switch.
So a promotion now notes the manifest's count of call-offs. If that has risen, a follower may take over, and one more run of `promote` is refused.
