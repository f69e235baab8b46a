# Keeping a crash, a bad sector or a rolling restart small

Nothing here is a new rule of recovery, so nothing has a model. The first two lead to states that the models have: a replica that is silent, and a store that is replaced.

## A command that crashes every replica

A planted assertion in one shard's `Apply` gave 60 crashes a minute among 36 nodes, and took six shards down.

| Option | Verdict |
|---|---|
| Skip the command | It changes the shard's history, and replicas with a mended program would differ. |
| Recover from the panic, and close the replica | The lane's other state may be half changed, and a leader's callbacks run inside the same call. |
| Do not load the replica at all | Opening is when a replica notes what its log has lost. That evidence would be gone by the time that it is opened. |
| Note the entry as the process dies. After a second crash there, open the replica and close it before it applies anything | Chosen. To the others that is a crash just after a start. |

The node must not answer a recovering replica that it has none, as it does for one that it never had. The note names the program by its file's size and time, so a new build tries again.
A command that crashes only one replica leaves its shard a replica short until that node is drained. Crashes outside `Apply` were not counted, and [now are](../bugs/bug-crashes-outside-apply.md).

## A bad sector

A read that failed for good kept its node down, with `/healthz` at 200. The node now sets its store aside after a minute. To do that unasked would turn
an outage of shared storage into a cluster of empty nodes, so it first asks a peer whether every shard has a leader, and its own all their other replicas. The catalog
checks again before it admits the new store. If a second node fails between the two checks, the operator has to move the old store back.

It happens once for a directory, since a disk that fails again is not worth a third copy. The process cannot close files that are stuck in a read, so it only
makes the directory that marks a store as leaving, and the next process moves the files.

## A rolling restart beside a dark host

A reboot whose partner has just died stalls their shards, and no safe rule ends that. So it has to be prevented. A StatefulSet asks only the pod that it has
last started, goes by ordinals and not by zones, and ignores disruption budgets. A `preStop` hook on `/readyz/stop` can only delay the kill. So the manifest
says `OnDelete`, and `ledgerline roll` asks the catalog before each step. A node that dies in the 4 s by which the status trails can still meet a step.
