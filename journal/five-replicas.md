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
