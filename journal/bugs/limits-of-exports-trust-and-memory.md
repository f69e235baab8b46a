# Open: limits of exports, trust and memory

A reading of what the documents admit found these. The options were weighed by reasoning, and none was built.

| What is open | Options | Test |
|---|---|---|
| An export can hold a unique value twice, or half a transaction. | A table without a feed keeps no earlier versions, and a `read` key cannot make it keep any. So under steady writes no reader with that right can have one instant. A backup's cut would do, but needs `*:admin`, and room for the whole table before the first line is printed. To fail on a repeated value would fail exports that work today, and miss the transactions. | [Fixed since](bug-export-of-several-instants.md): the reasoning here overlooked that the cut can come last. |
| A node's certificate can forge any write. | Any node may come to lead any shard, so only writes that callers sign would help. That is another design. | |
| A false assertion in `Apply` would stop every replica. | To go on after a true one would spoil every replica alike. None is known to be false. [A later try](tries-at-ids-alarms-and-tokens.md) failed. | |
