# A catalog of five waits for a dead node, since its only voter that stayed up is behind (open)

**Who found it.** The simulation, with seed 13002874, in a search of new schedules. It has not been tried on real processes.

**How it showed.** "Shard 1 waits to rejoin, for nodes [1], although it can tell that it need not." Four of the catalog's five members ran on intact disks and reached each other.
They had no leader for the 45 s that were left. Nothing was lost, and no answer was wrong.

**Cause.** Node 4 was cut off and demoted, which left four voters, of whom three are a majority. Node 1 was lost. Nodes 3 and 5 were paused for long enough to have an
[absence](../recovery/long-absence.md), which takes only 1.5 s in some schedules. So there were three voters left, and only node 6 had stayed up.

- Node 6 could count both other votes. But node 3 refused it, with a log that ended at 185 against 183.
- Node 3 got both other votes. But it may not count that of node 5, since both were absent.
- Their absences end only by the catalog, or by an answer from every member, which includes node 1.

That is no narrow race. Node 3 had led, and logged its last two entries after it woke. The paused leader of the directed test also ends one entry ahead.

The design's costs had named this: two that were away and one that stayed up serve only if that one can lead, and otherwise wait for the catalog. The catalog itself then waits for its dead member.
But the known issues and [the promises](../../docs/promises.md#when-it-serves) had only the case in which a whole majority was absent. By the same rule, two dead members should do as well as one dead and one demoted.

**The check is right.** The three are a majority with a node that stayed up, so they may serve. `catalogNeedsTheAbsent` excuses a wait if fewer than two of five members have stayed up. Here two had, if one counts
the demoted one. We left it so, and a long search may meet this again.

**What is left to try.** We tried no fix, since either of these changes a safety rule and needs `model/absence.pml` first. An absent candidate could count absent votes and acknowledgements whenever the
same majority has a node that stayed up. That means holding them back from the Raft library. Or the voter that stayed up could fetch the longer log, and then lead.

**The way out.** The replicas' reports name the dead node, and a give-up of it ends the wait.

**Test.** `TestACatalogServesThoughTheVoterThatStayedUpIsBehind` is the expected failure. If the voter that stays up is the leader, the same faults leave the catalog serving.
