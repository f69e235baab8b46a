# The restart rule

**The problem.** Raft assumes that a disk remembers. A node that comes back with an old copy of its disk has forgotten
votes and entries, and cannot tell: the copy is perfectly valid. With the rule taken out, `model/restart.pml` loses an
acknowledged write in under twenty steps.

**The options.**

- *Rebuild under new ids whatever looks old.* The first design said this. It needs a working catalog and a majority
  without the old replica, at just the time when both may be missing, and it copies a whole shard for one lost entry.
- *Catch up in place* (chosen). Every start is treated as if the disk were old, so the rare path is the everyday path.
  The price is one new rule: a leader may still count on entries that the follower lost, and the library never lowers that
  count. Heartbeats therefore name the entry, and a follower that lacks it forces a new term.

The rule has had three versions. The present one is in `internal/replication/rejoin`, and is told of [last](#crash-vectors-and-a-marker). The first two called it the *gate*.

**What modelling found in the first version.** Each was first seen while writing the model down.

1. *A lost write.* The library commits on two followers' acknowledgements while the leader's own copy is unsynced. B sends x.
   A acknowledges it and returns with an old disk. C answers A's query, and only then gets x. B commits, crashes, loses x, and
   answers too. Nobody has reported x, and A and B elect a leader without it. Spin confirms it (`-DNO_LEADER_SYNC`). Now nothing
   counts as committed before its leader has synced it.
2. *Two leaders.* D has been promoted and knows it; B and C have the entry but do not know that it is committed. A votes for D,
   forgets, asks only B and C, and votes for C in the same term. Now the voters asked include those in unapplied entries.
   That model's voters are fixed. `model/moves.pml`, below, breaks without this rule.

**What holds,** with three voters, one disk that goes back to any earlier state, and further restarts of any node:

| Scope | States |
|---|---|
| 2 terms, 2 further restarts (so all three nodes may be at the gate together) | 6.6 million |
| 3 terms, 1 further restart | 18 million |
| with pledges: 2 terms, 2 further restarts | 24 million |
| with pledges: 3 terms, no further restart | 25 million |

No acknowledged entry is lost, no term has two leaders, and from every state somebody can win an
election once all are back. Each of 24 rules, 12 of them for pledges, taken out alone, breaks one of these. The least obvious: a reported entry that was
not yet synced can vanish, so a replica that asks only once may wait for ever for a log that nobody has.

## With a voter away

Asking needs every other voter, yet a node must be able to restart while another is gone for good.

**First: witnesses** (removed; last at 6026c47). A node raised a disk generation ten times a second, and a peer that had run without a
break vouched for a disk that was as it had last heard it. The design suggested this, and asked us to state its window. We took the
window for a tenth of a second. But a peer that is cut off sees just what it would see if the other two were down, so it vouches for a
copy from the moment of the cut, however long they went on. Our tests lost committed data that way five times ([bugs](../bugs/how-they-were-found.md)). Each time we
added a sign by which a witness might notice a cut. That was the wrong lesson: silence proves nothing, however it is read.

**The options then.**

| | Safe? | A restarts while B is gone | B is away, C goes too, B returns |
|---|---|---|---|
| Witnesses | No | serves | often serves |
| No fall-back | Yes | waits for an operator | waits for C |
| Make B a learner while it is away | Only with joint consensus | serves | waits for C, and if C is lost, needs a forced change of group |
| **Pledges** (chosen then; last at b829bca) | Yes | serves | waits for C, or for `give-up` |
| Pledges that expire | If clocks keep their rate | serves only if the restart is shorter than the term | serves after the term, if B is back within it |
| Pledges that a refused connection releases | Not behind a firewall that rejects | serves | serves |

No rule gets all three without a clock or a failure detector that cannot be fooled. If A and B may go on without telling C, then C, cut off,
cannot tell an old disk of A from a sound one. We gave up the last column, because it costs time and never an answer. It needs two
of three nodes away at once, and the second to stay away.

**What it changed.** One of our own fault tests restarted A and killed C some 50 ms later, before A had asked. Witnesses served that, and
pledges wait. So a node now answers its health checks only once it has had its answers (or after 3 s), and the test stands unchanged.
A review of the first draft found that a pledge must carry the group as well: A and B may have promoted a fourth voter behind C's back.
The simulation found that a pledge must lapse by the catalog's word: a replica that ignores its leader never applies its witness's removal.
A fault test found that a new run, which presumes its peers alive, asked for release at once, and was without a pledge until it knew better.

**Under a move.** `model/moves.pml` promotes one replica and removes another, while one pledges and loses its disk. Its first run found a hole
([bugs](../bugs/how-they-were-found.md)). With that mended it holds in 13 million states, and breaks without each of six rules. Its scope is small: one leader does the whole move,
the next term only elects, and no store is replaced. With a pledge it has one candidate, and the disk goes back only to its first state; a wider scope did not finish.
The check that a witness may have been removed (`mayHaveLapsed`) is not needed in that scope, and so is argued only.

**A wrong guess.** The first run with three terms reported a lost write. The model was wrong: it counted an old entry as committed
from its own term on, when it was committed only in a later one.

## Crash vectors, and a marker

**The problem.** An attack from outside broke the second version in both directions.

- *It was unsafe.* Nothing fenced an earlier run: a hung node whose disk had been restored elsewhere woke and voted, and 34 of 40 writes were lost. And the catalog's
  replicas excused a voter whose name answered with a blank disk, so an old disk, an absent node and a re-imaged one revived a former catalog.
- *It was unavailable.* In six ordinary stories a connected majority on intact disks served nothing. One had no restart at all: two pauses in turn, and a pledge in the way.

Both holes were exceptions, added to avoid an operator. So we first asked which cases can be told apart at all.

| With one node silent, A restarts and meets B | Can B's or A's state show that A's disk is current? |
|---|---|
| A stopped cleanly and told both | No. If B's word is enough when C is away, C's is when B is. So A may have run with C since, and been set back. |
| A had pledged to ignore C | Yes, but only by refusing to work with C while B is away, which is the story of the two pauses. |
| C's name answers with a blank disk | No. C may have left the group long ago, after helping to hand it on. |
| A's disk has a "clean stop" seal, or its old inode numbers | No. A snapshot of the volume has those too. |
| A's *machine* remembers how far the log was synced | **Yes.** No backup restores memory. |

**The options.**

| | Two pauses | A process restarts while C is away | A machine reboots while C is away | Exceptions |
|---|---|---|---|---|
| Pledges (b829bca) | waits | only if it pledged in time, and to the survivor | the same | pledges, generations, three fates of a store |
| Ask all, and nothing else | serves | waits | waits | none |
| Name one witness at a clean stop | serves | if clean, and the witness survives | the same | one |
| **Ask all, unless a marker in memory vouches** (chosen) | serves | **serves** | waits; serves with five replicas, or after `give-up` | none in the protocol |

Only the first and the last were built. The marker is no exception to the protocol: a process that it vouches for has forgotten nothing, which is what Raft assumes.
It costs one store to a mapped page for each sync. All six stories now serve.

**What we gave up.** Pledges let a machine reboot long after a partner had died, and the excuse let a cluster come back unaided from a power cut that also destroyed a disk.
Both now need `give-up`, which `status` spells out. The first cannot be had together with the two pauses, and the second is the revived catalog, seen from inside.
A marker could be deposited in the catalog at a planned stop, which would cover planned reboots in a large cluster. That is not built.

**Fencing.** Numbering runs is not enough: two twins can each be the last to register with a different peer. So incarnations are totally ordered, like ballots, and a replica
that is outbid while it recovers bids again. With five replicas the leader need not be among those that answer, and could still count an acknowledgement that the asker has forgotten.
Crash vectors solve both: replicas heed each other only while theirs are equal. A message carries a hash of the vector, and no bytes at all until some machine has rebooted.

**Giving up** used to live in memory, so the next restart undid it, and it could not revive a shard that had lost two disks. Now it is an incarnation that nothing supersedes.
It is stored and spread like any other, and Raft is shown the group without that voter.

**A wrong guess.** We thought that leaving one voter out needs no further care, since the new majorities meet the old. The simulation refuted that three times in its first 909 schedules.
A replica's idea of the group may be stale, and with a voter left out it can be a majority of that by itself. A very old disk even learned of two give-ups that had each been safe, and led alone.
Now the survivors recover whenever a majority becomes smaller, and nobody goes without a given-up voter's answer unless its catalog is as new as the give-up.

**Unmounted volumes.** A blank disk used to replace the old store at once and for good. Making that revocable was not enough: the cluster also *fills* the blank stores, and two of them can
vanish together when the volumes are mounted. So a blank store waits while any shard needs the old one. That adds 3.5 s to every replacement, the time that the old store must be silent.

## What the models say

The models were rewritten for crash vectors by someone who had not written the rule. `model/check` runs every scope below, and takes each rule out alone.
They assert that no term is led twice, that no leader lacks a committed entry, and that a deposed leader answers no read.
With three fixed voters they also assert, from every state, that somebody can win an election once all are back.

| Model | Scope, besides a twin from an old copy | States |
|---|---|---|
| `restart.pml` | Three voters, three campaigns in three terms, and a read | 1,852,169 |
| | Two terms, and a restart that a marker vouches for | 3,192,374 |
| | A reboot of any process, with two campaigns for one term | 1,373,705 |
| | A reboot, with a leader and one campaign against it | 3,869,761 |
| | Five voters, three answers of four, two campaigns, and a read | 5,228,377 |
| `moves.pml` | A promotion and a removal; the twin is of a voter that stays | 2,654,582 |
| | The same, with a copy from any time | 12,949,785 |
| | The twin is of the new replica | 3,630,252 |
| | The twin is of the one that is removed | 7,325,214 |
| | No twin: any one replica is given up at any point of the move | 6,337,203 |

**Three holes**, all mended ([bugs](../bugs/how-they-were-found.md)). Each was first suspected while writing the model, and breaks it when its fix is taken out.

- *A candidate must still sync its term before it asks for votes.* Crash vectors did remove the old reason, and with only reboots the model holds without that wait.
  The marker brings a new one. The library elects a candidate by the others' votes alone, and grants a vote twice to the same candidate. So one that forgets its term, and does not recover, can lead it twice.
- *A node's answer in an absent replica's place fences nobody.* It must not be taken for a learner that is yet to be made.
- *A learner that is replaying its log may be a voter already*, and must not leave its log out of an answer.

**What is not needed for safety,** in these scopes.

- The leader's own sync before a commit. The model commits on the followers' acknowledgements alone. The code keeps the wait, for the latency of reads.
- Asking a voter that has just been removed. Its campaign needs a vote from someone who has fenced the asker's earlier incarnation.
- One of the two conditions of `MustRecover`: either is enough, and with neither a write is lost. One move and one give-up are too little to justify removing one.

**Only five voters** show that a leader must forget a fenced replica's acknowledgements and ReadIndex answers, and a candidate its votes. Of three, the leader is always among those who answer.

**Not modelled:** damaged disks, a second give-up, a give-up together with an old disk, and five voters with a crash or a move. A reboot with two elections did not finish.
In a move one leader does everything, and there is one later campaign. The scenarios in `internal/replication/rejoin/testdata` and the simulation cover some of the rest.

**The simulation** caught six of this rule's seven planted bugs within 71 seeds. It missed `give-up-without-recovery` for four minutes, since its operator gave nodes up only after all faults had ended.
The model's counterexample became a fault, `giveUpMidMove`, and seed 11 caught it.

## A second attack

Someone who had not written the rule tried nineteen stories on real processes, under load. Seven went wrong ([bugs](../bugs/how-they-were-found.md)). Two needed a decision.

**Who may skip recovery for a new replica.** It was the run that the catalog had named, or any store's first run. That was too much and too little: a first run may have hung while its copy held the replica,
and a process that had merely restarted waited for a partner that it did not need. Both go away if the catalog names the node's *incarnation*. That costs one change of the catalog for each reboot.

**Each side of a partition given up on the other.** The two went on for ever after the network had healed, under one cluster id, and each reported only that the other was down.

| Option | Verdict |
|---|---|
| Refuse to give up a majority | It is the only way to recover from a last copy. We refuse only a word that would leave the catalog without a majority anyway. |
| The higher catalog version wins, as it does when only one side was given up | That is the side that gave up more. Both sides have also handed out the same ids, so the loser's replicas could pass for the winner's. |
| The loser halts | A supervisor restarts it, and `--join-only` clears a halt. |
| **The loser sets its stores aside and rejoins** (chosen) | Nothing is deleted, and it is the path that a replaced store already takes. Only a catalog's leader can bring it about, so a dead branch cannot. |

**What cannot be told apart.** A machine that is resumed from a snapshot of its memory is, to itself and to a partner that was cut off meanwhile, a machine that paused. A majority must serve after a pause, so no rule of three replicas can refuse it.
