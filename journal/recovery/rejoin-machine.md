# The restart rule as a state machine

**The problem.** Package `rejoin` was meant to decide, and `replica` to carry out. After 59 commits that was no longer so. Seven files assigned the stored recovery fields.
One function, named like a question, had 48 branches, and could shelve this replica or give another up. No recovery code checked an invariant.

| Option | Verdict |
|---|---|
| `Step(event, facts)` returns a list of actions, as in etcd's Raft | Not built. Several steps read the log after an action: an answer merges a vector, which may restart Raft, and only then reports the term. Each would have become two events, with a new state in between. |
| A type for each phase | Not built. Recovering and catching up share the answers and most of their rules, and the other phases have no state. |
| **A machine that is given its facts and its actions as interfaces, around a pure table of verdicts and a pure `State`** | Chosen. It keeps the order of effects, so the old and the new code can be compared exactly. |

The recovery fields are private to `rejoin.Record`, so the compiler enforces the single writer. The table has 13 rules over 13 facts, and a test holds all 8,192 cases to demands that name no order.
Fetching and lending entries went to package `mend`. Rebuilds, discards and shelves stayed in `replica`, since they open and close its spaces.

**The check.** A simulated schedule has a digest of every frame, answer and fault, with its time. Of 200 schedules, 196 at first had the same digest as before. The other four showed our one slip:
we had let a replica skip its ticks once its lender had no transfer, and the lender still had work to do then. With that mended those four agreed too.

**Words.** A recovery that was "in doubt" is now *unwitnessed*. We did not take "unconfirmed", which is said of views. A count of give-ups is no longer an "era", and a give-up is no longer a "word".
Older entries of this journal keep the old words, and so does `Report.in_doubt`.
