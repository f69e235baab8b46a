# Data formats and upgrades

**The problem,** found by reading. Protobuf skips fields that it does not know, and `Apply` ignored a command with no field that it knew. In the first rolling
upgrade an old follower would have skipped part of a new leader's commands, and differed from the others for good.

**Stopping on the unknown.**

| Option | |
|---|---|
| A `default` case in each `Apply` | Misses a new field or enum value inside a known command, which is the likelier change. We added it, but it is not enough. |
| A format number in each command | Costs almost nothing, but works only if the author of a change remembers to raise it. |
| **Check each command against the descriptors** | Needs no discipline. Decoding a commit takes 929 ns with it and 660 without (`BenchmarkDecodeCommit`, one run on a busy machine). |

So `wire.MustDecode` checks, for commands, saved state and snapshots alike. Rows that reads decode are exempt, since a checked command wrote them, and of a frame only the kind of each envelope is checked: lookups pay nothing more.
The check made a new hazard. A client's index definition goes into the log whole, so an unknown field in it would have stopped every replica. The catalog refuses such a request first.
And we got one thing wrong: an index shard logs an empty command before it is inspected, which the new `default` case took for unknown, so `verify` stopped nodes. No schedule inspects an index; `chaos` showed it at once.

**Using the new.** One number covers commands, state, files and envelopes. A flag for each feature would allow more mixtures than we could test.
Each node's entry in the catalog has the range that its program knows, and the catalog's leader raises the cluster's format once every node is up and knows a higher one.
A node can be rolled back just as that happens, and no protocol prevents it. So safety does not rest on the rule: such a node stops at its folder, at the handshake,
at the catalog's news or at the command, whichever it meets first. The rule only makes that rare.

The format rises by itself, so there is no going back once the last node is upgraded. To keep the way back open, leave one node on the old release.

**How we know.** There is only one format so far, so the simulation plays the next release: its leaders add a field to every command once the format has risen, and
old nodes hand that to the real machines. One schedule in five upgrades under its faults and rolls nodes back, often at the instant of the rise. In 1,200 schedules the format rose 213 times,
and a node stopped as too old 76 times. `unknown-field-skipped` and `format-rises-early` are the planted bugs. The handshake and the folder are tested on real processes.
