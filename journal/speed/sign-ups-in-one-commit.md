# A sign-up in one commit's time

**The permits were withdrawn after 0.2.0,** because [they stalled unique indexes](../bugs/bug-permits-stall-a-unique-index.md).

**The problem.** A sign-up takes two commits in a row, the claim's and the record's. An unsafe trial, which granted claims from the index leader's memory, took the sign-ups' usual p99
from 14 ms to 9.2 at a heavy load. At a light load it added nothing to [early refusals](early-refusals.md): 5.0 against 4.7.

**Side by side, as in CockroachDB's parallel commits.** The base shard logs the record as *staged* while the index shard logs the claim. The caller is answered once both are logged,
and the decision is logged afterwards. We modelled this (`git show 576f4f17:model/parallel_commit.pml`). It needs four rules that we expected: a new base leader claims again instead of aborting, its watermark stays below a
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

The third was the one to build: a transaction's prepared branch with the claim for its home. When we came to it, three things spoke against it.

- **The model's lost index comes back, and a real one is rebuilt.** A staged write then has nobody to ask. To abort it may lose an acknowledged write, and to commit it may give a value two owners.
  Only a search of the whole table can tell, and the rebuild that would make one waits for the staged write.
- **The losers make the p99.** They are 9% of the sign-ups, and would wait for the winner's decision, which is still its second commit.
- It costs one more command and one more call for each sign-up, and a login soon after one waits for that command.

**Other ways,** which we only thought through:

| Option | Why not |
|---|---|
| Claims from memory, which a new index leader recovers from every source | It then refuses every new value, and every login that finds nobody, while one source lacks a majority. That is harmless only where all shards have the same three nodes. |
| Grant once a majority has received the claim, before their syncs | It saves a sync and no round trip. A reboot of two replicas is covered already, but a process that dies keeps its vote, and would forget what it had not written. |
| Commit at once, hidden, and undo it if the claim is refused | Feeds and backups would show a record that was refused. |

## What we built: early grants under permits

It is the first of those other ways, with its cost confined. The record commits as any other does, so versions, tokens, feeds, backups and splits see nothing new, and the index stays derived data.
The claim is still logged, but with the next group, so it no longer takes syncs of its own. `index/unique/permits.go` has the rules, and `model/permits.pml` breaks without any of six.

- The index's log says which sources are *permitted*, and a new leader waits only for those.
- Only a source on the index shard's own nodes is, so it has a majority whenever the index has. **In a larger cluster most sign-ups therefore still take two commits.**
  To permit every source is one condition in `suits`. Three machines that fail within 1.5 s could then stop the new values of an index shard that has its majority, so we did not.
- A source that is silent for 1.5 s loses its permit, and a shard with under 16 claims in 10 s has none.
- **The price.** After an election, claims and the logins that find nobody wait for a round of calls. A source that stalls for a reason of its own within 1.5 s of that election holds them up until it is back.
  And a busy shard that comes to a [standstill](../../docs/design.md#at-a-standstill) cannot deny a login.

**Two wrong starts.** A source first refused the grants of leaders with a lower term than the last that had asked it. But a restored shard uses its terms again. With a leader's id in place of its term,
a late question from a replaced leader made it the trusted one again. A random number that counts only once it is logged has neither fault.

A duplicate's barrier now begins with its claim instead of after its refusal, which takes two of its eleven hops away. Every claim pays for that round.

**The gain** (f4eca8c5, by its switches; `trials/tails.sh` there). 32 cores, 400,000 records, one run each. **All are void:** the host withheld 3% of the CPU at 12,000 a second, and 26 to 28% at 100,000.
So compare a sign-up with a create of the same run. Times are the median and the p99, in ms, and duplicates are counted apart.

| | Create | Sign-up | Change of email | Duplicate |
|---|--:|--:|--:|--:|
| 12,000 a second, without permits | 1.7; 3.7 | 3.0; 6.0 | 3.1; 5.8 | 3.2; 6.0 |
| With | 2.1; 5.0 | 2.2; 5.0 | 2.4; 5.4 | 2.4; 5.8 |
| 100,000, without | 23; 100 | 48; 163 | 49; 166 | 40; 163 |
| With | 23; 87 | 27; 109 | 30; 117 | 26; 121 |

Both arms have the earlier barrier. The second row also has [the end of a turn](collections.md#the-end-of-a-turn), and a slower host: its bare round trip had a p99 of 1.5 ms against 1.3.

**Under faults.** `bench failover` with half logins and half claims, at 5,000 a second on four CPUs of a busy machine, twice each in turn. The slowest call of each run, in ms:

| | A node is killed | A node is frozen | A sign-up's median |
|---|--:|--:|--:|
| Without permits | 63, 35 | 68, 54 | 1.7 to 1.8 |
| With | 37, 44 | 59, 73 | 1.2 to 1.3 |

`chaos --nodes 3 --seed 3251` held every promise through 52 faults, and 500 schedules of the simulation passed. Four planted bugs are each caught by a test that is aimed at them.
The schedules alone did not catch a leader that skips the recovery, in a hunt of three minutes on four CPUs.

**The same nodes are not the same majority.** A tester let a node return, so that one large base shard had to be copied to it, and then killed another. The index had a majority and that shard had none.
So the index's new leader waited for it, and no sign-up or unknown login was served for the 23 s of the copy. Permits now end while a voter of the source or of the index shard is down or behind.
So while a node is down, sign-ups take two commits again. A second failure within about a second of the first can still meet a permit.
