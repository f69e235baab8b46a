# Reshaping the code

**The problem.** Readers from outside found 53 packages side by side, words that nobody else uses, three copies of finding a leader, and a design document that was a list of 32 rules.
The work that was to come, on speed and on splitting shards, would have added to each.

**What changed,** from b829bca to the end of this work. Lines leave out tests and generated code.

| | Before | After |
|---|---|---|
| Folders under `internal/` | 53 | 11, with imports pointing one way |
| Ways in which a shard makes a read safe | 5 | 1, `Barrier`, on any replica. Behind it are a round, a lease, or the caller's own check. |
| Copies of finding a leader | 3 | 1, `network/router`, which the simulation drives too |
| Ways of forwarding | 3 | 1 |
| HTTP and gRPC enter by | dialling their own node | `frontend/gateway` |
| The restart rule | pledges, generations and a gate, inside `replica` | `rejoin`, with no I/O and 30 scripts |
| `replica` | 2,979 lines in one package | 3,520, and 1,819 in `rejoin`, `membership`, `snapshot`, `consistency` and `lease` |
| `index` | 2,928 lines in one package | 4,324 in eight, the largest of 1,044 |
| Assertions of the design's rules | 1 | 34 |
| Generated lines | 84,216 | 81,913 |
| All the rest | 43,719, of which 12,533 for testing and measuring | 66,118, of which 18,932 |

**The code grew by half.** Most of that is not the reshape but what came with it: self-repair, checksums, quotas, certificates, tombstones, leases. But the splits did cost lines too, about
1,100 in `index` and 1,000 for the router, in interfaces and comments. We had expected the router to be smaller than the three copies that it replaced.

**Where we left the proposal.**
- A request's needs (its priority, whether it may use a lease) follow from its operation, in `wire/needs.go`, instead of being fields. So no caller can forget one, or claim more.
- The caller's own check of a leader stayed, hidden behind the barrier. A marked row still needs a read at its base shard, and that may use no lease. We have not measured it alone.
- Relays stayed. They were to go once followers serve pages, but a follower's page checks every row, and no client asks for one yet.
- A node's *run* (one start of its process) and its *incarnation* (the runs in which its log has not gone back) are two things, and kept two words.
- `replica` is still large. What is left all touches the Raft library's one object, so splitting it further would only pass that around.

**Speed.** At 12,000 operations a second nothing changed. At 50,000, all the changes before the leases together cost 7% of CPU and 20% of the writes' p99 ([the runs](../results/round-trips.md)).
[cpu-per-operation](../speed/cpu-per-operation.md) says what became of that.

**The test of it.** An engineer who had seen only the repository explained a sign-up, a close, a page, a login and a restart correctly, and placed a change feed, a DynamoDB front end and an increment.
They stumbled on a description of the change log that promised too much, on one word for two kinds of lease, and on logins missing from `ARCHITECTURE.md`. Those are mended.
"Tombstone", "fence", "frame", "lookup" and "session" still have two meanings each.
