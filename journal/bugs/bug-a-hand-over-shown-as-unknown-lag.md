# A hand-over that was shown as unknown lag

**What happened.** A fault test failed in its audit, long after the last fault: seven pages had no healthy lag. The three that were shown had waited about 200 ms, and ended at one instant. The nodes' logs were not kept.

**The cause.** We suspected leaders that move back, and a resting index that wakes slowly. But the audit first waits until every shard has its preferred leader, and a rest leaves the lag known.
What remains is a node that [finds itself slow](../recovery/sick-nodes.md) and hands over, which other tests' logs showed in those runs. A new index leader waited for its sources only until none had answered for 30 ms, and 250 ms in all.
That was meant for a failover, where a source may be down. In a hand-over all are healthy by P5, so the test was right.

**How we checked.** We stopped one node for 80 ms in every 100, for 3 s of the audit, under the race detector. It handed over during the audit in six runs of eight.
With the old wait one run of four had a page of unknown lag, 380 ms after the hand-over began, and with the new one none of four. That shows the cause, but is too few runs to show the cure.
`TestANewIndexLeaderWaitsForSourcesThatAreSlowButHealthy` does that, on a simulated clock.

| Option | Verdict |
|---|---|
| The audit excuses pages beside an election | It would hide what the promise forbids. |
| The new leader inherits the old one's lag | Not built. Their clocks differ, and the old one's proofs cover changes that it has not logged. |
| Always wait for 2 s | Not built. Every page of a failover would wait for the slowest election of any source. |
| **Wait for 2 s, unless the missing source has a replica on a node that is down** | Chosen. A failover waits as before. A page keeps a quarter of its time for checking its rows. |

**What is left.** A node that the machine stops for over 350 ms counts as down. That is a fault, though no test has planned it, and it can still fail an audit.

## Four other failures on a starved machine

We traced these by their output and the code, and did not reproduce them on processes.

| Test | Cause | Now |
|---|---|---|
| `TestCommands/transfer` | A resumed import retries up to 1,024 lines at once, and a refused retry leaves its line in doubt. One line that was refused for a minute ended the import, whatever the others did. | The minute begins anew whenever another line gets through. |
| `TestRaces`, a leader that dies | The scene armed one node and sent one write. It staged nothing if that write failed or the shard had moved. We do not know which it was. | It stages again, within the same minute. |
| `TestNoWriteFailsOrRepeatsWhileNodesDo` | It sends 300 writes a second whatever the nodes can do, and they rightly said `overloaded`. | Its nodes have a higher `--shed-after`, as the manual advises for throttled machines. Any refusal still fails it. |
| `TestNoCallFailsWhileATableIsSplitAndMerged` | A node was slow enough to hand over. Large entries are refused once one has been on its way for 250 ms. | Writes of large entries may repeat that one refusal. A scenario demands that resharding alone causes none. |
