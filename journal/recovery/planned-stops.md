# A planned stop leaves a proof

**The problem.** A reboot loses the marker, so the node's replicas need both partners. If one of those dies during the reboot, their shards wait for an operator.
Every machine reboots for patches, and a pod that is replaced loses its marker too. With five nodes, one death during such a stop left 31 of 40 writes served, and the catalog without a leader. With three it left none.

**The rule** is in `internal/replication/deposit`. `model/deposit.pml` was written first. It holds for one to four witnesses, and breaks without each of seven rules.

## The options

| Option | Verdict |
|---|---|
| Deposit the marker in the catalog, and redeem it by a commit | The first plan. It fails just when it matters most: if the stopped node and the dead one are both members, the catalog has no majority. Among five nodes that is three pairs in ten. |
| A node demotes itself as it stops, and the catalog later chooses between the other two | It needs no proof, but cannot help the catalog either, and costs four entries in every shard for each restart. |
| Beside a dead node, demote that at once | A node that is only restarting would lose its vote, and its return would then not replace the node that has stopped. |
| **Deposit it with up to eight other nodes, and redeem it with most of them** | Chosen. It needs no log and no leader. |

## What we had wrong

**We thought that a deposit only adds a way to start.** It does not. If a restart may still go on by its marker alone, the deposit stays behind, and a snapshot from the stop can redeem it later.
The other order is as bad: a clone redeems the deposit, and the original starts by its marker. Both lose writes (`NO_CLAIM_WITH_MARKER`).
So every start from a ticket must claim it. The one with the marker needs half of the witnesses, and any other more than half.

That is a price. A restart after a planned stop used to need one partner, and now also needs about half of the cluster, or four nodes of a large one.
We considered making a deposit only if the marker is about to be lost. But a process cannot tell a restart from a reboot, or from the draining of its host, and an operator's flag would be forgotten.

**We thought that witnesses could keep deposits in the process's memory.** But a cluster that is stopped node by node would then lose all its markers. So a witness stores them, and drops them whenever its own marker does not fit.
For the same reason a node that has its marker waits for 30 s while the catalog is down, and any other for 3 s.

**A late proof seemed to need a new phase of recovery.** It does not. The replicas open as current, and the host drops their messages, so they are a process that still hangs. If the claim fails, the node starts again in a new incarnation.
The restart rule is untouched, and the simulation runs all of it.

## How it meets the other rules

| | |
|---|---|
| A long absence, and give-ups | A deposit shows that the disk is current, and nothing else. A reboot still begins an absence, so a pair that was given up redeems its deposits and still serves nothing. No give-up has to void one. |
| A copied directory | It ignores its ticket, and asks. |
| A block-exact snapshot | Whichever disk claims first is the node. The other is refused, and catches up like any old disk. If one has asked instead, crash vectors fence the other, as they do a hung original. |
| A restore of the whole cluster | The witnesses have rebooted too, so all claims fail. |
| API keys | A start without the marker doubts them, as before. |
| Demotion | A node that has made a deposit keeps its vote until the catalog marks it away. Otherwise it could not stand in for the dead partner. In return, a partner that reboots *unplanned* meanwhile waits for it. |

## Three nodes

If the third is already dead, the partner is the one witness, and no catalog is needed. If the third has been demoted, a reboot asks only the partner anyway, and no deposit is made.

If all three are well, no rule can cover the death of either partner. The two histories, with A stopped and C silent:

1. C died, and A has rebooted on its own disk.
2. A was copied while it was stopped. It started, and took writes with C while B was cut off. Then C died, and the copy started.

A and B hold the same bytes in both. So if A may go on with C alone, it may not with B alone. A node that expects to keep its marker therefore makes no deposit, and can restart beside either death.
One that knows that it will lose it chooses one witness, which covers one death of two. A fourth node covers both.

A planned reboot of *all* machines beside a dead one still waits for that, since the witnesses have all forgotten. It looks like snapshots of a majority.

## The marker in containers

| Way to lose it | What we did |
|---|---|
| The volume is open to all, or root's | The marker goes into a private directory within it. If that cannot be made, `status` says why. |
| Two pods with one path | The second store adds its id to the name. The first keeps the plain name, so that an upgrade and a way back keep their marker. |
| A `chown` | It moves the change time, just as a restore in place does. Inode, birth time and modification time can all survive such a restore. So the marker is mirrored beyond the end of its file, in the rest of the mapped page, which no backup can read. Linux's tmpfs keeps those bytes. A kernel that does not only makes the `chown` count as a reboot. |
| `RemoveIPC` | The node notices, `status` says so, and an orderly stop writes the marker again. We did not map a new file under a running log, since a lost update would be unsafe. |

`deploy/kubernetes.yaml` has not been run on Kubernetes.

## The probes

An orchestrator waits only for the pod that it has just started, so `/readyz/rollout` must speak for the whole cluster. If it went on doing so, one death would take every pod out of service. So it passes once, and is `/readyz` from then on.
Among hundreds of machines one is nearly always dead, and that probe would hold everything up until its replicas are rebuilt. `/readyz/stop` holds up only its partners.
