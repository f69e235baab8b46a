# A sign-up in one commit's time: modelled, and not built

**The problem.** A sign-up takes two commits in a row, the claim's and the record's. An unsafe trial, which granted claims from the index leader's memory, took the sign-ups' usual p99
from 14 ms to 9.2 at a heavy load. At a light load it added nothing to [early refusals](early-refusals.md): 5.0 against 4.7.

**Side by side, as in CockroachDB's parallel commits.** The base shard logs the record as *staged* while the index shard logs the claim. The caller is answered once both are logged,
and the decision is logged afterwards. `model/parallel_commit.pml` has this. It needs four rules that we expected: a new base leader claims again instead of aborting, its watermark stays below a
staged attempt, reads wait for one, and no record commits on a claim that is only in memory.

**What the model found.** The plain form makes the index shard's log the only record of which write was acknowledged. Today an index is derived data, and losing it loses no record.
Let two rivals be staged, both of their leaders fail, and the index be restored or given up. Nobody can then tell the winner, and a guess may abort an acknowledged write.

The cure is to ask first. The index leader reserves the value in memory and answers at once, and only then is the record staged. Of two staged rivals the later reservation wins.
Our first form of that broke too: a later index leader logged the earlier rival's claim. So the caller is answered early only if the leader that reserved has also logged the claim. With that the model holds.
It leaves out transactions, splits and other indexes.

**Why it is not built.** The answer has the record's version and a token, and both are the LSN of its change.

| The change gets its LSN | Then |
|---|---|
| At the decision | The answer is sent before that LSN is known, and after a failover it is another one. |
| At the staging | The change log, the change feed and backups' cuts must stop at an undecided write. So a unique index that is down would stop the table's other indexes. |
| At both: a version first, and the change later | A token would pass at an index that lacks the write. Only writes that touch no other index could go this way. |

The third is the one to build. It is a transaction's prepared branch with the claim for its home, and so would hold up definitions and splits as those do. It costs one more command for each sign-up.

**Other ways,** which we only thought through:

| Option | Why not |
|---|---|
| Claims from memory, which a new index leader recovers from every source | It then refuses every new value, and every login that finds nobody, while one source lacks a majority. That is harmless only where all shards have the same three nodes. |
| Grant once a majority has received the claim, before their syncs | It saves a sync and no round trip. A reboot of two replicas is covered already, but a process that dies keeps its vote, and would forget what it had not written. |
| Commit at once, hidden, and undo it if the claim is refused | Feeds and backups would show a record that was refused. |
