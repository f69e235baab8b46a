# Five replicas, for a table and for the catalog

**The problem.** With three replicas, one absent node leaves no room. Any second mishap, even a planned restart, stops a shard, and some of those cases
cannot be told from an old disk without an operator. That is arithmetic, and no restart rule mends it.

**What we built.** A table has three replicas or five, and its indexes follow it: a query needs both, so neither gains by having more. The catalog has a number of its own.
Both can be changed while they serve. The catalog only records the number in each shard. Placement then finds the shard short or over, and the leader adds or removes one
replica at a time, as in any move. Raft, ReadIndex and caller-checked reads already counted voters, and needed no change.

## The choices

- **Three or five, and nothing else.** Four outlive no more losses than three, and we have tested no other number.
- **Five are refused without five active nodes,** and so is a drain that would leave fewer. Three are never refused, so that a cluster can grow from one node.
  So a shard that wants five can always wait for five voters before it lets one go.
- **The catalog stays at three until it is told.** We considered five by default, given five nodes. But with only one or two zones it outlives no more zones than three do,
  it would keep a cluster of five from draining a node, and in a large cluster it reserves two more. The command line suggests it once any table has five.
- **A command, not a flag of the nodes.** A flag would have to agree on all of them, and could not be changed without restarts.
- **A shard that is short adds before it moves.** A member cannot stop leaving. In a cluster of exactly five, a node that was away while its shards grew would otherwise have been
  marked as leaving, with no other node to relieve it. Our first version applied this to replaced stores too, and a test showed that they were then never removed.

## What it costs

Five nodes of two cores on a shared, overloaded machine, with `bench steady --rate 3000 --duration 8s`. The same tables were changed back and forth between the runs.

| Replicas | Login p50, ms | Create p50, ms | Login p99, ms | CPU for each operation, µs |
|---|---|---|---|---|
| 3 | 0.62, 0.56 | 1.08, 0.96 | 4.1, 1.9 | 747, 837 |
| 5 | 0.74, 0.64 | 1.22, 1.07 | 5.0, 1.2 | 892, 1,128 |

So about a tenth of a millisecond, and a fifth to a third more CPU. The tails were the machine's. Each confirmation goes to all four followers, though two would do.

## Two old disks

**The problem.** A recovering replica of five went on with three answers of four, also if one of those came from a disk that might be an old copy itself. So if A, B and C held a write,
and A and B were set back while C was away, the write was lost. It was found by reading. A schedule written for it (`restoreTwoOfFive`) lost entries in all four of its runs in seeds 1 to 100.

To the four that run, that looks just like A and B rebooting together on good disks. But waiting for C tells the two apart, so they must wait.

| Option | Verdict |
|---|---|
| Call it out of reach | It is not, since a copy is left. |
| Always ask all four | One reboot beside one absent node would wait for no reason. |
| **An answer from a disk that may be old uses up the spare one** (chosen) | It waits exactly when the missing voter and the doubtful disks make a majority. An answer is replaced once its disk is known to be current. |

**What it costs.** Five replicas no longer come back unaided from a power cut that also destroys a node. As with three, that takes `give-up`.
With two nodes of five gone for good, two of the other three cannot reboot at once either, since only one absent voter is demoted.

**Where we were wrong.** The first 300 schedules with the rule stalled twice.

- Five voters did not demote a single absent one, since they could spare its answer. Now that they sometimes cannot, they do. A majority of the other four is still three.
- A damaged replica had its recovery target, and then those that had set it rebooted. They discounted its answer and waited for it, and it for a leader. Its target covers all that it lost, so it now reports that
  as the former end of its log. Three replicas could stall in the same way.

No model has two old disks. The rule is held by the scenarios of `rejoin`, and by the planted bug `old-disks-spare-an-answer`.
