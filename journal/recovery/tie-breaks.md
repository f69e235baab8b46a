# The catalog chooses between a shard's last two voters

**Withdrawn after 0.1.0,** because [it lost writes](../bugs/bug-tie-break-for-an-old-disk.md).

**The problem.** A zone's outage has every shard demote its voter there. If a machine elsewhere then died, its shards stayed down when the zone came back, until an operator gave that machine up.
On 300 processes, three such deaths stopped 5 to 7% of all calls. Yet the survivor had every write, and had not rebooted.

Call the demoted voter A, the survivor B and the dead one C. [The rule](../../docs/restarts.md#3-a-machine-dies-while-a-zone-is-out) is that the catalog lets B, and never C, count A again.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| The catalog gives C up by itself | It needs no new rule. But B would acknowledge writes alone, a C that was only paused would be shelved, and a request that is granted late could give up the last copy. |
| B fences C durably, waits out C's lease, and goes on as the only voter once the catalog agrees | This was the plan. It needs new stored state, and a rule that holds acknowledgements back until a second replica has caught up. |
| B writes the promotion into its own log, as committed | A would apply entries that no majority has chosen. If B's disk then went back, B and C could overwrite them. |
| The leader names the favoured voter when it demotes | It needs no catalog. But that voter could then never reboot without A, which is what demotion is for. |
| **B alone may count A as a voter** | Every majority still has B in it, so this is plain Raft. Nothing is fenced, no lease is waited out, and the replica stores nothing new. |

## Our wrong guess

We took it that B waits only because C might go on with A too. There is a second reason, and no fence on B's disk helps with it.

1. B reboots on its own disk, and meets C. A is dead.
2. C is paused. B and A commit a write by a tie-break. Then A dies, B's disk is set back to before the tie-break, and it meets C.

B and C hold the same bytes in both. Only A and the catalog can tell them apart. So the catalog must answer in A's place after each such reboot, which it did not have to before.
That takes no new message. The catalog already records each node's incarnation, so a view that shows the new one is recent enough.
A hung original can have its old incarnation recorded again, so the catalog keeps the last eight, and grants those nothing.

We also expected to keep entries from A until its promotion is decided, as elsewhere. But that promotion cannot commit without A. So a recovery fetches from A instead.

## What it costs

- A reboot beside a demoted voter waits while the catalog is down. That would buy nothing where the catalog is on the shard's own three nodes, so such a demotion allows no tie-break.
- The demotion itself says whether it allows one. An old view could not tell whether the cluster has since grown, or risen to data format 4. So a voter that was demoted before either has no tie-break.
- Between the grant and the promotion, a reboot of B or C needs A. If C returns first, the leader logs an empty change to end that.

## The waits that stay

| What happened | The history that looks the same |
|---|---|
| B reboots after C has died | B's disk is an old copy, and only C has the later writes. |
| C was a member of the catalog, and so was A | Nobody can choose. C is only cut off, and does the same with A. |
| B has logged A's promotion, C dies before that commits, and A has rebooted | C led, applied the promotion, and went on with A, which has forgotten that. |
| B has logged any other change of the group that is not known to be committed | C has applied it. B goes on with A, is set back, and takes C's later group to show that the tie-break is over. |

The last two need C to die within about a second of that change. A catalog that loses a grant, because every node that has heard of it is restored, can no longer warn B. That is a restore of a majority.

## Checks

`model/demotion.pml` has the rule under `-DTIE`, and was extended first. It holds with three entries whichever disk is copied (9 million states), and with four if that is the leader's or the demoted voter's (36 and 13 million).
With four and the follower's disk the search ended unfinished after 45 million, having found nothing. It has one old disk, and a catalog that forgets nothing.
It breaks without each of eight rules. Seven planted bugs hold the code to them.

One simulated schedule in fifty aims at tie-breaks, and at forgetting them. The simulation's operator no longer gives a node up for a shard that a tie-break can save. `chaos` has the fault `failpoint-tie-break`.
The first 60 such schedules had tie-breaks in 203 shards. Three failed, all for a bug in the pipelining of writes that had landed minutes before: the tries of a stamped request id were not taken for the same write.
With that mended, 300 of 300 passed, with tie-breaks in 1,132 shards.
