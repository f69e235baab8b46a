# Outside checks of data format 6

Every run, the failed ones too. The machine was busy during all of them.

## The fixes of losses and wrong answers

| Check | At | Result |
|---|---|---|
| The 17 scripts of open losses and wrong answers | After the renames | All pass. |
| 257 scripts of earlier bugs | The same | 254 pass, none fails, and three could not be staged (below). |
| The outside check of the promises, seed 270110: members, disks, crashes, mixed | After totals and lease extensions | 283,000 calls. It reports a breach of its rule on errors in all four plans, 45 times. Each is the new `cursor_expired` of an exact walk, which that rule predates: the histories have exactly 45 of those. Every other rule held. |
| A tester, on walks, conditions, dumps, `watch`, restores in place and upgrades | Before the last fixes | Three finds, all fixed: a small index's page was in another order than `after` goes on in; three forms of dump changed values; `a && b; c` hid a failure from `watch`. |

The three scripts were copied, and the copies pass. A second reader found only the first as strict.

- *A stale node halts the cluster* runs `init` again on a used path, which is now refused. The copy first removes the machine's note.
- *A give-up misses nodes that served during its watch* gave two restarted nodes 1.6 s to take a write. They now wait 2 s for the silent third, so the copy gives them 3.6. **That shows nothing:** it passes on dd52f38e too. No write can now be taken in so short a stall, and the original's give-up is still refused for it.
- *A stale login after a rebuild* woke two nodes as it cut two others off, so the first two waited those 2 s. The copy wakes them a moment earlier, and knows that the catalog has five replicas. **It is not shown to be as strict,** since neither it nor the original failed on the commit before that fix.

## Seeds that failed

| Seed | Cause |
|---|---|
| 128 | A client kept a bypass to a leader that had left the cluster. Fixed. |
| 91209 | A resting index leader refused a page after its cluster grew. Fixed. |
| 2 | [Two accounts got one email.](../bugs/bug-child-keeps-a-value-that-its-parent-lost.md) Fixed. |
| 485, 638, 3407 | The simulation's check was wrong or impatient. See [the changed tests](changed-tests-format-6.md). |
