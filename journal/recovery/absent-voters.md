# Absent voters

**The problem.** A machine that has rebooted may have an old disk, so its replicas ask the other voters ([restart-rule](restart-rule.md)). With one machine dead, a clean reboot of a second stopped
three or five nodes until an operator acted, however long the first had been gone. An attack from outside showed it. Yet the two that were left had committed everything between them for all that time.

**No rule has it both ways.** C is away, and A and B go on. Take these two histories.

1. A reboots on its own disk, and meets B.
2. B fails, C returns, and A and C commit a write. Then C goes again, A is set back to its disk of before, and meets B.

A and B hold the same bytes in both. So either A waits in the first, or A and C must not commit in the second. All that we can choose is when to change from the one to the other.

| Option | Verdict |
|---|---|
| Never (7519856) | A dead machine makes every later reboot an outage, and in Kubernetes every new pod is a reboot. |
| At once, as pledges did (b829bca) | Two pauses in turn stop a connected majority. |
| When the catalog marks the node away | That is five minutes by default. It also needs the catalog, and where it is set to 5 s a pause of 8 s counts. |
| **After ten seconds, by each shard's leader** (chosen) | It outlasts a pause, a restart of a process and most cuts. What is absent for longer has mostly rebooted, and then cannot stand in for another anyway, since it needs both answers itself. |
| Besides, at a planned stop: bind only the node that stops | It would cover the first ten seconds for planned reboots. It is pledges again, beside the log. Not built. |

Only the chosen one was built this time. Ten seconds is a judgement, and no measurement.

**How.** The leader logs that the absent voter is *demoted*, which is a change of Raft's configuration, and promotes it again as soon as its node answers. It demotes only when a bare majority of an odd number is left:
one of three, or one of the two absent of five. So a majority stays as large, and a write has as many copies. Demoting both of five would have left writes on two disks. Four voters can spare one answer, just as five can.
(Five now demote a single absent voter too: see [two old disks](../cluster/five-replicas.md#two-old-disks).)

**What it costs.**

- From the demotion until the promotion, the absent replica cannot stand in for another. If one of the majority fails first, the shard waits for that one, and for an operator if it is lost.
- A reboot within ten seconds of a death still waits for the dead machine or an operator, and so does a loss of power from which one machine never returns.
- Two small entries in each of the node's shards ten seconds after it goes, and two when it returns. Nothing happens during the failover itself.

We ran `bench failover --nodes 3 --rate 2000 --faults kill --fault-at 5s --away 15s` twice before the change (fe45fc3) and twice with it, on 40,000 records and seven CPUs of a busy machine.
That shows only that there is no large cost. All figures are in ms.

| | Before | With |
|---|---|---|
| The slowest lookup of the failover | 146, 142 | 140, 135 |
| The slowest write | 132, 112 | 120, 139 |
| p99 of pages in the second of the demotion | 1.3, 2.4 | 2.0, 2.1 |
| p99 of closes in that second | 6.6, 9.4 | 10.1, 10.8 |
| The worst second's p99 of lookups after the return | 7.9, 6.9 | 6.7, 35.6 |

**Our wrong guess** was that turning the voter into a learner is all it takes. `model/demotion.pml` breaks without each of these.

- *The seal.* A follower that has logged the demotion and not applied it can still win an election with the demoted one. So that is asked until a further entry is committed. Moves had such an entry already,
  but only the leader knew which it was. It is now a change of the group, which every replica can see.
- *Nothing is sent to a replica whose vote is being changed.* A learner reports no log to a replica that recovers, since it could not campaign with it. But Raft lets a replica's acknowledgement commit an entry both just after its demotion
  and just before it hears of its promotion. That did no harm from three voters to four, where another voter has the entry too. From two to three it loses a write, and a cluster that grew from one founder had that hole already.
- *A logged promotion counts.* The third replica may never hear that it was committed.

The simulation catches the last of those, and a leader that never demotes. The first two need a coincidence of a few milliseconds, and are held by the model and by unit tests.
It holds with five entries and one campaign (5.2 million states), and with four and two (3.6 million). It has three voters, one leader that logs, and no crash besides the twin.

**And we were wrong once more.** At first two survivors that rebooted together believed each other, and did without the demoted third. One schedule of 2,500 (seed 10557) then revived a group that had long been replaced:
one disk was set back to before a `give-up`, and the node that had been given up returned. Two backups from the time of the demotion would lose writes in the same way, though the third replica holds them.
So the demoted voter is asked after all when a majority may be old copies, as in [two old disks](../cluster/five-replicas.md#two-old-disks). Beside a dead machine, the others must therefore reboot one at a time.
A schedule (`forgetPromotion`) and a planted bug hold this. The model has only one old disk.

## Where only an operator can help

The simulation used to give up a lost disk whenever any other machine had rebooted, which could hide a needless wait. It now judges each waiting shard from the disks and from its own faults, and acts only if all are in one of three cases.
In each, the nodes that run hold the same bytes as in a history where going on loses a write. `chaos` does the same, by what it has done and what `status` shows. Both count how often.

| What happened | The history that looks the same |
|---|---|
| C is lost or emptied, and A reboots before C is demoted | A and C committed a write without B, and A's disk is a copy from before. C may be only unmounted, so waiting can help. |
| B's log loses entries that no other has, and A reboots | A and B committed those without C, and A's disk is a copy from before. |
| B is lost while C is demoted | B is only cut off, and may yet vouch for an old copy of A: the second history above. |

In seeds 1 to 1,000 the simulation played the operator 104, 31 and 32 times for these. Half of its schedules demote after a second or less, and its faults are aimed at such coincidences, so that is no measure of real life.

**What the stricter rule found,** with the stalls that were known. All are mended.

| Stall | Cause |
|---|---|
| Two damaged logs never mended each other (seeds 660003013, 660003938 and 660007113 at 7519856) | Compaction dropped the entries after a hole before the other node could be reached, though some were last copies. They are now written anew, like any others. |
| The same, for one entry | A start forgot all applied entries of a damaged log, and the other log needed one. It now forgets them only up to the last that is lost. |
| The same, where the other log had lost a later applied entry | The hole could not be filled, and the entries after it were in no other log. The other replica now takes those, and leads. |
| A new shard's replica waited for a lost machine after its process restarted (seed 660030019) | Its log had not been synced, and the saved view might have been older than the log, listing a replica that had come and gone. The log now notes the view's version before anything is removed by it. |
| Four or five voters waited for a dead one's longer log | The other answers were enough. Its answer is now dropped. |
| A replica that rebooted waited for a damaged one that was already catching up | That one had its recovery target, which bounds what it can have lost. It now reports that as its former end. |
| A process that restarted with a hole in one log took all its replicas for old copies | The marker was not believed unless every log was whole. It now is unless a gap is unaccounted for. |
| After a give-up, a replica of the catalog waited for a view that only the catalog could bring | Answers now carry the shard's plan, and whoever gives a replica up stores the plan with that. |
| Five voters spared no answer while one was being removed | A majority of four is still three. |
| A replica waited for a dead node that its old view did not have it watch | It took the node for alive. |

The first of these has no planted bug: with the later fixes in place, four minutes of schedules did not catch it again. `TestEntriesAfterAHoleOutliveTheirSegments` holds it.

## Two waits for what was already known

Each showed in one seed. In both, a node had once held the proof that it need not wait, and had not written it down.
Both seeds pass with the fix applied to their own commits, under the same faults. They are too rare for a planted bug, so scenarios of `rejoin` hold them.

**A target that a restart forgot** (seed 700469 at 773d3fa). A demoted replica came back, had both answers, and was catching up when its process restarted. Meanwhile the leader's disk was set back, and found damaged.
A damaged log and a disk that may be old do not count each other's answers, so the two waited beside a current third. That one could not settle it: it had logged the promotion, so the other two might have gone on without it.
But the first recovery had already bounded what the old disk could have forgotten, and the marker showed that it had forgotten nothing since.

| Option | Verdict |
|---|---|
| Let the current third voter vouch for both | Unsafe. It is the second pair of histories above. |
| Call the disk current once it has its answers | Unsafe. Until it has caught up it lacks entries that it may have acknowledged. |
| Mark it as damaged, with the target as its former end | Safe, but `status` would report damage after every reboot, and the simulation would excuse more waits. |
| **Log the target with the node's incarnation, and report it** (chosen) | The disk stops counting as old when some log reaches the target. It costs one record in each recovery that has to catch up. |

We first took the wait for a right one, since the last state alone does fit a history that loses a write. Only the trace showed that the replica had known better.

**A removed learner** (seed 5423 at c94ce5b). A voter that is given up cannot say whom it helped to promote, so the rest ask all that the catalog lists. That included a learner on a dead store.
The log had removed it, but the catalog drops a member only on a leader's word, and there was no leader. A group could not tell a member that had gone from one that was yet to come.

| Option | Verdict |
|---|---|
| Ask no member that is leaving | Unsafe. It may have been promoted first. |
| Compare the versions of the group and the plan | The give-up itself raises the plan's version. |
| **The group lists the last eight replicas that it removed** (chosen) | A removal is final, so these need not answer. The plan must agree that they are on their way out, since a catalog that has lost entries could add one again. |

A learner on a dead store that the log has *not* removed is still waited for, and has to be given up too. No model has either rule.
