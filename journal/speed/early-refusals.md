# A duplicate is refused without further commits

**The problem.** Nine percent of the benchmark's sign-ups are refused, so they decide the sign-ups' p99. The loser of a race waited for four commits in a row:
the winner's claim, the winner's record, that change's logging at the index shard, and its own abort.

**What we did.** The last two are no longer awaited.

- The index shard judges a claim by the changes that have arrived, logged or not. It still catches up with the rival's source first, since a push may be older than the call.
  That catch-up now ends when its answer is admitted to the queue. A grant still goes by the log alone.
- The base shard tells a first try after a barrier, while the abort is on its way. So the abort no longer hurries its group either. A retry, a stamped write and
  a write behind another of its key wait as before.

**Two traps,** which `model/refusals.pml` has as rules and the simulation as planted bugs. A logged entry may have a delete in the queue, so the last change that has arrived
decides. And an abort that meets a new definition has no effect, after which the write is tried again and may commit. The early answer is therefore dropped if the definition has changed.

**The gain, alone** (e187fb04 against 97d036ac). Three nodes and the generator shared four CPUs of a busy machine, and its disk. The mix had 30% sign-ups, at 2,000 operations a second for 6 s.
These are p99s in ms, of four pairs in turn. A create takes no claim, so it shows how much the disk disturbed a run.

| | Create | Sign-up |
|---|--:|--:|
| Before | 6.2, 3.8, 11.7, 3.3 | 9.6, **5.7**, 23.2, **4.4** |
| After | 3.4, 7.7, 3.4, 3.5 | **3.2**, 14.2, **2.9**, **3.0** |

In the undisturbed runs, in bold, a sign-up's p99 went from above a create's to below it. The medians and the CPU did not change. We did not time the two halves apart.
[An earlier trial](garbage.md) of the second half alone had gained nothing at the p99.

**Not done.** Two claims that arrive within one commit are both proposed, and the second is then blocked. Keeping it back would save a command, and no time.
The abort is still logged, since a copy of the refused claim may arrive late, and only the source's log can end that.
