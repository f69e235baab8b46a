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

## The base leader, and four words

**The problem.** Splits, change feeds, transactions, expiry and bulk writes had each added fields and methods to
`base.leader`. It had 121 methods at 07279f2b and 216 at 4f2335ca. Nothing showed which of them might touch a field such
as `tending` or `waking`. A standstill made up half a leader in order to read.

| | 4f2335ca | After |
|---|--:|--:|
| Methods of `base.leader` | 216 | 81 |
| Files that have one | 48 | 26 |
| Its fields | 51 | 40, of which 22 are its parts |
| Methods of `base.machine` | 123 | 130 |
| Lines in package `base`, without tests | 9,934 | 9,245 |
| Packages below it | 3 | 9 |
| Lines with those | 12,289 | 13,028 |
| Assertions that a release makes | none | all but the costly ones |

"After" includes `base/primary.go`, which came meanwhile. The methods that went to `machine` read only its state.

**Packages or types.** A job got a package if it needs little of the leader: `aggregate` and `bulkwrite` need only the
term and at most one function, `expiry` four methods and `backfill` six. `layout` and `captured` read rows, and need
none. A package for watching changes would have needed about ten, so it stayed a type.
So did feeds, pushes, leases, summaries, invalidations and the throttle, which all share `feed`.

**What that leaves.** Each such type has its own fields, but most also point to the leader, so the compiler does not
keep one out of another's. A reach across now shows at least, as in `l.summarizer.epoch`. `replica.replica` (139
methods) and `catalog.leader` (128) were not split.

**Words.** Only a write is *in doubt*; a replica, a unique index and API keys are *unconfirmed*. Only a disk is *vouched*
for. An era is a *shard era* or a *catalog era* wherever both could be meant. `api.Era` is public, and kept its name. An
operator's "word" is a *give-up*. The plain verb "to doubt" is still used of leaders and logs.

**A trap in renaming.** Protobuf sends no names, so renaming a message looked free. But the gate for data format 3 knows
messages by name, and would have taken a renamed one for new. It now has a list of renamed messages, and a test that
every type of format 3 can still be found.

**How we knew that nothing changed.** The simulation's digest covers every frame, answer and fault with its time. Seeds 1
to 60 had the same digests before and after the renames, and before and after each half of the split.

**Assertions** were all off in releases, which we had not expected. `invariant.Check` now always panics, and
`invariant.On` guards only checks that read the disk or go through a whole message. Their cost was not measured. The
risk is a false alarm in `Apply`, which would stop every replica of a shard. The checks have been on in every simulated
schedule, and in builds with failpoints. One in the router stays off, since it runs in applications and guards no answer.

**Logic written twice.** A search for runs of five or more equal lines found mostly declarations and `switch`
statements. Three copies of syncing a directory became `durable.SyncDir`, and two of taking a background job off its
lane became `shard.FinishWithin`. DynamoDB's two parsers still share a helper of six lines, and Python's two clients
mirror each other. One function had no caller. The code that names an older program serves data format 3, and stays.
