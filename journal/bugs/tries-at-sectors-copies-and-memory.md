# Open: tries at a bad sector, a very slow copy, and a bound on memory

| Bug | What we changed | What we saw | Expected failure |
|---|---|---|---|
| One bad sector keeps its node down. | The engine opened beside the unreadable table, and let its compactions fail. | It served the other spaces. But with the sector in a table that they share, level 0 had 10, 20 and 30 sublevels after as many flushes, against 5 to 8 with the sector elsewhere. Reads and space would grow without end, on a node that is never replaced. | `TestABadSectorCostsOnlyItsOwnSpace` |
| A copy that is far slower than its shard's writes never ends. | Pacing went on down to a millionth of the former rate, instead of a sixteenth. | About 248 of 250 writes were refused, so `TestAHopelessRebuildStopsHoldingWritesUp` failed. The copy had still not caught up after 30 s. One slow node would stop a shard that has a healthy majority. | `TestARebuildEndsHoweverSlowItsLinkIs` |
| Full pools pass `--memory`, with 303 MiB of 256. | Requests got a twentieth of the memory, instead of a sixth and at least 24 MiB. | The sum fitted. But at 256 MiB two greedy keys kept out another's largest record, and at 64 MiB three kept out an ordinary call. Three tests of fair shares failed. | `TestAFullPoolFitsBesideTheNodesOtherBudgets` |

None was kept. The try at deletes beside a full disk and a dead node is in [its own entry](bug-52-full-disk-and-dead-node.md).
