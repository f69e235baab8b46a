# Three losses that storage still has

## Damage to a log's last second

**Tried.** `Store.write` recorded the log's end after every frame, by dropping the condition around `end.record`. That works: the damage of `TestDamageToTheLastSyncsIsReported` was reported.
The tests of the host and the node passed. `TestEveryDamagedByteBeforeTheLastFrameIsReported` failed, since it spoils a confirmed frame and expects no report.

| p50 of `BenchmarkAppend`, new segments, in ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| One sync | 4.3 | 3.2 | 2.2 |
| Two syncs | 9.9 | 6.8 | 7.3 |

The runs alternated, for 0.3 s each on a busy disk, so they show only the rough size.

**Not merged.** It doubles the wait of every commit, and has been through neither the simulation nor the fault tests. It saves no write, but would turn a silent loss into a refusal. So this loss is open for its cost, and not for lack of a fix.
The two syncs cannot overlap: a power cut could then keep the end without its frame, and a sound log would count as damaged.

## The directory that a move left without `disown`

| | First history | Second history |
|---|---|---|
| 1 | The nodes stop, and their files are copied as a backup. | The nodes stop, and their files are copied to other machines. |
| 2 | Nobody uses the copies. | The copies are adopted, take writes, and go out of reach. |
| 3 | The originals start, and must serve. | The originals start, and must not. |

Step 2 touches nothing that the originals can read, and in step 3 no message reaches them.

## `init` again

In one history, blank founders are given `init` and no cluster has ever existed. In the other, they have lost their disks, and the remaining members are out of reach.
Disks, flags and messages are the same, and the first must begin a cluster. What could be fixed was that [Compose ran `init` unasked](bug-three-steps-of-an-operator.md).
