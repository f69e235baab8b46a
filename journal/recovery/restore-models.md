# Models of old disks and of a restored catalog

Somebody who wrote none of the fixes for bugs 2, 3, 31 and 33 modelled them from the code. `model/check quick` has 16 more checks, which take 56 s of CPU.

## What they found

Each is a rule of the model now, and the check fails without it.

| Rule | What happened without it |
|---|---|
| `FETCH_FROM_REMOVED` | Bug 2: one old disk after a removal from three voters loses what the leader and the removed voter had committed. |
| `ENTRIES_AFTER_STATE` | Fetching only the removed voter's state loses what was committed after the removal's entry. |
| `STARTING_OVER` | A later, lower answer lowered the target of a replica that was catching up. One old disk is enough, if the removed voter answers once before it applies its removal and once after. With two old disks in turn, the first then vouched for the second. |
| `STARTING_OVER_AT_GIVE_UP` | A give-up lowered that target too, and a write that a learner had applied was lost. |
| `FRESH_ANSWERS` | A demoted voter answered, was promoted, and committed with a leader whose disk was then set back. Its first answer still counted. |
| `REACH_BY_VOTERS` | The log of a demoted voter that did not know of its demotion lifted the doubt about two old disks. Its answer was then dropped as not needed. |
| `FETCH_WHEN_REFUSED` | The leader was given up, and only the removed voter had the removal. Nobody could be elected. |
| `REFUSAL_WHILE_BOUND` | A bound node took the lost view, by way of a node that only the other replica's canvass had bound. Two eras began, and a write of the first was set aside. |

`REACH_BY_VOTERS` and `STARTING_OVER_AT_GIVE_UP` were also seen as scenarios of package `rejoin`. The others come from Spin's traces alone.

**A binding has to outlast its election.** It ends after 10 s, or 3 s after [a restart](../bugs/bug-restart-ends-a-binding.md). `canvass -DEXPIRY` shows the cost, with every rule in place. Two replicas of the catalog
lose their binding once an era is committed, and before their views have it. They take the newcomer's view and begin another era. A third that has taken a write gives way, and its store is set aside.

## Scopes that hold

`changes.pml` has one leader and one write, unless it says otherwise. `FOUNDED` is bug 33, and with two disks bug 31.

| States | `REMOVE` | `PROMOTE` | `DEMOTE` | `FOUNDED` |
|---|---|---|---|---|
| One old disk, a hung leader, restarts | 129,217 | 163,869 | 1,727,314 | 163,869 |
| Two old disks, a hung leader, restarts, no write but the changes | 341,255 | 439,456 | 12,425,470 | 439,456 |
| Two old disks | 3,399,188 | | | 3,323,562 |
| One old disk and a give-up | 117,586 | 144,442 | 1,398,502 | 144,442 |
| Two replicas, two old disks, restarts | 15,820 | 13,873 | | |
| Four replicas, one old disk | 4,044,916 | 3,617,028 | | |
| Four replicas, one old disk and a give-up, no write | 874,612 | 740,036 | | |

`canvass.pml` has five nodes: 132,862 states with one election, and 1,960,301 with two and a queue behind the fence.

## Backups of uneven age, and holes

`backups.pml` sets each node back to any moment of up to three moves, and demands that whoever can be elected has all that any disk had. It broke the rule as it was coded in four ways, and each is a rule of the model now.

| Rule | What happened without it | Also shown by |
|---|---|---|
| `DOUBT_WHEN_EMPTY` | Empty members heard only each other, passed for current, and elected the first old copy to start. | `TestEmptyMembersDoNotVouchForAnOldVoter` |
| `HEARD_LEARNERS`, `OUTDOING` | The latest backup was of a learner that had applied its own removal. Nobody fetched from it, and it deleted itself. | `TestTheBackupOfALearnerThatKnowsOfItsRemovalIsFetchedFrom` |
| `REACHING_NEWEST_GROUP` | Old voters heard of a later group from a log that was not in their target, and elected each other. | A scenario. In the simulation they deleted themselves first. |
| `DOUBT_FOR_LEARNERS` | A learner went on while a node was down, and its target then lifted the voters' doubt. It takes five nodes. | A scenario |

It holds with four nodes and three moves (up to 0.9 million states), and with five and two (1.1 million), also where a move is called off. `mend.pml` holds with four reboots, each on either of a machine's two disks (2.6 million).

## Not modelled

- `backups.pml`: more than one history; terms; lost answers; demotions; an operator's give-ups; five replicas; a shard that begins anew.
- `mend.pml`: a log of more than one entry, and so a hole that another log only makes up for.
- `changes.pml`: a second leader's log, so also the way in which `lend.go` finds where two logs part; five replicas; two changes of different replicas; a catalog that drops a member;
  damage; lineages; `Deleted`; dropping the answer of a spare voter that is down. No scope needs the fetch after half of the voters are given up.
- `canvass.pml`: give-ups and the eras that they begin; a second restore; a node whose disk comes back later; more than one newcomer; whether the canvass ends.
  Data shards are abstract: a confirmed node has taken a write.
