# Stand-ins for the outside scripts that can no longer be staged

**The problem.** Six outside scripts, and one plan of the outside check, end before their fault. So they show nothing. We ran the six again at 96028d433, and none was staged.
Each now has a test in the repository, and we put the old bug back to see that test fail. All of these tests pass without the bug.
Planted bugs are in `internal/lab/sim/testdata/planted`, and `go test ./internal/lab/sim -run TestPlantedBugs/NAME -planted` repeats one. A star marks what was written for this.

| Script and history | Why it cannot be staged | Stand-in | How it failed |
|---|---|---|---|
| `give_up_misses_nodes_that_served_during_its_watch`: the asked node stalls for 1.6 s, in which the two named nodes start, confirm writes and crash. | Restarted nodes now take no write in so short a life. | `TestAGiveUpIsRefusedIfItsNodeStallsAtAnyMomentOfTheWatch`, and for shorter stalls `TestAPairThatRunsOnlyBetweenTwoProbesOfAGiveUpServesNothing` | `give-up-overlooks-a-stall`\*, the old gap of 2 s: a stall of 800 ms is not refused. `restarted-node-campaigns-at-once`: "serves already". |
| `last_copy_that_missed_a_move_never_serves`: C misses the move from A to D, and then B and D are given up. | A catalog of five leaves no three of seven nodes for a table apart from it. | `TestALastCopyThatHasMissedAMoveServes` | `last-copy-awaits-a-deleted-voter`\*: the cluster does not serve after the give-up. |
| `late_snapshot_answer_crashes_the_follower`: an answer about a part of a snapshot arrives after the follower has lost that part. | A restart now keeps the part. | `TestAnswersFromALostCopyDoNotCountForTheNext` | `late-answer-counts-for-another-reception`\*: the follower panics on a nil pointer. |
| `half_snapshot`: the engine goes back to between two tables of a snapshot, and the replica passes for whole. | It waits for a table of over 30 MiB, and a snapshot's tables are now a 64th of the engine's memory. | `TestAnUnfinishedCopyNeverHasAPosition`, which looks after every message, and on real processes `TestHalfASnapshotDoesNotPassForWhole` | `half-snapshot-passes`: "passes for whole". With the same edit made by hand, the second failed 3 runs of 3: acknowledged records were `not_found`. |
| `stale_login_after_rebuild`: a shard of a unique index is cut off as a rebuild begins, and a password changes within its lease. | Beside a catalog of five it finds no two pairs of nodes that hold the majority only of index shards. [Its copy](checks-format-6.md) never failed. | `TestACutOffShardOfAUniqueIndexThatIsRebuiltGivesNoOldPassword`\*, at 17 moments after the rebuild begins | `replaced-unique-build-gives-old-password`\*: "a stale login has version 1, after 2 was acknowledged". |
| `stale_node_halts_cluster`: a disk of an abandoned cluster dials the two sound nodes of its successor, which halt. | `init` now refuses a path that the machine has used. | `TestTheDiskOfAnAbandonedClusterStopsNobody`, on real processes | The code that halted is gone, so we imitated it with a temporary patch: in `transport/incoming.go`, n1 and n2 stop when a node of another cluster dials them. It failed 3 runs of 3, at the reads after the two clusters have met. |
| The plan `restore-index-ahead`: a table's shard is restored and serves, while an index shard that has the lost writes is cut off. New tokens are taken there. | It needs the catalog, a base shard and an index shard on machines of their own, and four tries found none. | `TestACutOffIndexThatIsAheadOfItsRestoredTablePassesNoNewToken`\*, and `TestALostChangeDoesNotPassForALaterWritesToken` | `restored-table-repeats-its-tokens`\* for the first, and `token-ignores-era` for the second: a page is answered where it must be `not_current`. |

**Where they are narrower than the scripts.**

- The give-up's watch and the nodes' short life are tested apart, and not in one history.
- The two scenarios play the catalog's part and the restore by hand. They do not show that a node notices its restore, or that the catalog begins a rebuild.
- The abandoned cluster's script also started halted nodes again. The test fails at the halt.

## Three tests that had become looser

[The review](changed-tests-format-7.md) names them. In each case the looser form passes with the bug below, and the new one fails.

| Test | Now | The bug that we put in |
|---|---|---|
| TypeScript's line at a frozen node | A second test has the silent node of the first form, with the same counts. Mocked timers do not reach a socket's. So once the node holds 128 requests, the test shortens the timeouts that the client has set on those sockets. | The client does not turn from a node after a timeout: 728 requests for 128. With the old bug, a queue for each node, both tests fail with 600. |
| `TestAFollowerThatWasLateIsNotAskedFirstAgain` | It stays. Beside it `TestAMuteFollowerCostsOneQuestionAndNoAnswer`\* turns the dispatcher's timer off, and ends only the wait for the mute follower. No query may give up, and the mute one is asked once in 5 s. | `second-follower-is-not-asked`\*. The new test also catches `late-follower-is-not-shunned`\*. |
| `FuzzReply` | It holds to the generated code also where the other library disagrees, and has four such seeds. 450,000 inputs passed. | A page's cursor of the wrong kind is skipped, and not refused. |

**`FuzzReply` keeps two exceptions,** both for bytes that no encoder writes, and that the generated code should refuse.

- That code lets a page's last version run past the end of its field. `decodeReply` refuses this, and may. The fuzzer found it in 18 s, in our first form.
- It takes a field number or a varint that is too long, by cutting it. There the test demands only that `decodeReply` takes the message too.
  By reading, that may then drop the later records of a page, or leave a proviso in the reply. If it refused such messages, the test could demand that.

**A failed attempt.** We first stopped the dispatcher's clock with `synctest`. That crashed, since calls are pooled with their channels, and a channel belongs to one bubble.

The lead from the plan `twin` is [a bug, and open](../bugs/bug-twins-start-together.md).
