# Founding once, and folders that are not what they were

**The problem.** A node's command line must start it whatever its folder holds. So the line that founded a cluster will
one day run on an empty folder, and must not found a second. This was settled by argument and tests, not by measurement.

**The options.** An `init` command or a bootstrap flag is one more step, and a flag left in place is the very mistake to
avoid. Founding by a majority of blank nodes lets two wiped founders out of three start afresh while the third has the data.
We chose unanimity: the first founder founds only when every founder answers, and is blank. The price is that all founders
must be up the first time. `internal/node/bootstrap` has the argument for crashes.

**Where we were wrong.** We wrote that this fails only if every node in `--peers` loses its disk at once, and took that for three losses.
A cluster that began as one node has one founder. It bootstrapped again within milliseconds, denied every record, and the two good nodes,
whose only peer now had another cluster, refused to start. Someone attacking from outside found it.

| Option | Verdict |
|---|---|
| Always require `init` | Closes it, but `ledgerline node --dir D` would no longer just start, and existing command lines would hang. Kept as the choice for production: `--join-only`. |
| A bootstrap flag | Still the mistake above. The permission is a file in the data directory instead, so it is lost with the disk, and joining uses it up. |
| Listen for members first | Taken. They redial at least every 500 ms, so 2 s is enough. Only a first start without `init` pays; `dev` uses `init`. A drained founder shared no shard and was never dialled, so the catalog's replicas now watch every node that could bootstrap. |
| Bootstrap only when the first table is asked for | A fresh node could not answer `status` or `/readyz`, or make a key. We kept its one benefit: until its first table, a cluster that one node started unasked answers `unavailable` for any table. |
| Always yield to the older cluster | It would take acknowledged writes out of service unasked, and let a cluster that still lists a retired machine take over that machine's next life. Only a cluster without tables yields. One with tables halts, durably, since a supervisor would otherwise serve it for half a second at each restart. |

A first version yielded by the node's own copy of the catalog. Our test of halting then failed, in 2 of 36 runs once aimed at it: that copy is saved a moment after a change, so a restarted node could take a cluster with a table for one without. It now asks the catalog first.

Which cluster is older is read from its id, which begins with the time of its bootstrap. A wrong clock can thus leave a second cluster
that has tables running, or halt a founder of the first; it destroys nothing.

**A note outside the directory.** That left a founder on an empty disk, no member able to reach it, and a client that creates its table there, as applications do when they start.
A power cut is enough: the founder boots first, with its volume not mounted. The marker is of no use then, since it is lost with the power. So each founder keeps a note on another disk,
and one note among the founders stops a bootstrap. It does so only if data may outlast their directories: the cluster had other nodes, or the directory is now on another file system.
Whoever deletes a whole trial cluster can still just start it again. Several founders are now provisional too, as one was.

What remains is founders that are all reinstalled, and that no member can reach. Their command lines, disks and network are then exactly those of a first start, so they must do the same,
and a first start must let a client create a table. Only `--join-only` closes that, by changing the first start. Those writes are kept, but in a cluster of their own.

The decisions are in `internal/node/bootstrap`, without I/O. 15% of the simulation's schedules grow from one node, as does chaos with an even seed. When they were planted,
a founder that does not listen was caught by seed 41, and a second cluster that never yields by seed 153.

**Where we were wrong again, and deleted most of the above.** Halting assumed that the older of two clusters is the real one. After a trial cluster is torn down and a real one begun on the same machines,
it is the other way round: one machine that booted with a disk from the trial halted two healthy founders, for good. Someone attacking from outside found that too. `7519856` is the last commit with that design.

| Option | Verdict |
|---|---|
| Halt only for a cluster that shows a majority | One more rule on top of five, and a trial cluster of one node has a majority. |
| Never halt a cluster that was begun by `init` | Mends this case, but keeps notes, provisional clusters, yielding and halting for the sake of one saved command. The reinstalled founder that nobody can reach stays open. |
| Always require `init` | Taken, though we had turned it down twice. No rule can tell a first start from a lost disk, and an operator can. `dev` and `demo` run it themselves, so a first try still takes one command. |

The notes, `--state-dir`, `--join-only`, provisional clusters, yielding, halting and the birth time in a cluster's id are gone. Two clusters that meet now only refuse each other's connections.

We kept the listening, and turned it on `init` itself. Before, `init` overrode a calling member, so a provisioning script that ran it again on a sole founder's new disk began a second cluster beside a healthy one.
Now a call wins, and the permission lapses as soon as any cluster is seen, since that cluster may go out of sight again before the join succeeds. It costs a first start two seconds, except in `dev`, which knows all its nodes.
The simulation runs `init` again on half of the sole founder's empty disks. The planted bugs are `founder-needs-no-init` and `founder-does-not-listen`.

**Every node at a new address.** Addresses are in the catalog, whose replicas need each other's to start. A node learned only those of its `--peers`, and of whoever
dialled it, so two catalog replicas that were not founders never met. Gossip of all addresses all the time would cost a large cluster something for ever. Instead, only while
the catalog does not answer, a node asks one peer and one other node, at most every 1.5 to 3 s once settled, where the nodes are that it cannot reach. It believes an address only after
the node has answered there, so stale hearsay cannot displace a good one.

**What else a folder can be.**

| It holds | The node | Why |
|---|---|---|
| nothing | joins as a new store under its old name | Its answer, even while blank, tells the others to stop waiting for the old store. The catalog may need that to admit it. |
| a store that has been replaced | moves it to `replaced-ID/` and joins as a new one | The cluster has already done without it. Nothing is deleted. |
| an identity, but no log or no data | stops, and says so | It may be a volume that is not mounted. Rejoining would give up a store that is whole. |
| another cluster's store | stops, if that is a cluster of one and most of its `--peers` have another | A peer's mistake must not be able to stop a good node. |

**Memory.** To keep a small heap from being collected all the time we first used a ballast, on the belief that an untouched
allocation takes no memory. With 100 nodes, one took 208 MiB where the median was 40, about the size of its ballast: the
runtime zeroes a large allocation if it overlaps pages that were used before. Now the goal is set anew after each collection
(`960bc3b`), and the largest of 100 idle nodes took 62 to 68 MiB.
