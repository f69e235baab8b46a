# Founding once, and folders that are not what they were

**The problem.** A node's command line must start it whatever its folder holds. So the line that founded a cluster will
one day run on an empty folder, and must not found a second. This was settled by argument and tests, not by measurement.

**The options.** An `init` command or a bootstrap flag is one more step, and a flag left in place is the very mistake to
avoid. Founding by a majority of blank nodes lets two wiped founders out of three start afresh while the third has the data.
We chose unanimity: the first founder founds only when every founder answers, and is blank. The price is that all founders
must be up the first time. `internal/node/found.go` has the argument for crashes.

**What it does not cover.** If every node in `--peers` loses its folder at once, they found a new cluster. Nodes that still
have the old one refuse its frames, and at their next start say that their folder is from another cluster.

**What else a folder can be.**

| It holds | The node | Why |
|---|---|---|
| nothing | joins as a new store under its old name | Its answer, even while blank, tells the others to stop waiting for the old store. The catalog may need that to admit it. |
| a store that has been replaced | moves it to `replaced-ID/` and joins as a new one | The cluster has already done without it. Nothing is deleted. |
| an identity, but no log or no data | stops, and says so | It may be a volume that is not mounted. Rejoining would give up a store that is whole. |
| another cluster's store | stops, if most of its other `--peers` agree | One stranger must not be able to stop a good node. |

**Memory.** To keep a small heap from being collected all the time we first used a ballast, on the belief that an untouched
allocation takes no memory. With 100 nodes, one took 208 MiB where the median was 40, about the size of its ballast: the
runtime zeroes a large allocation if it overlaps pages that were used before. Now the goal is set anew after each collection
(`960bc3b`), and the largest of 100 idle nodes took 62 to 68 MiB.
