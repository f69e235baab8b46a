# `restore --at` lacked writes after a jump that no cut had seen

**Who found it.** We had [left it open](../features/switchover.md#commit-times-that-are-ahead), and listed it among the cases that cannot be told from a correct run. That was wrong: the catalog had seen the jump.

**How it showed.** A node's clock jumped by 20 s and was set right while its backup was stopped. After the next cut, a moment in between was restored without a warning. It lacked a write that had been acknowledged before it.

**Cause.** Only a cut that was itself ahead noted the jump.

**Fix.** From format 7 the catalog logs the last 16 steps of the cluster's time with its ceiling, and `status` returns them. A backup asks at its first cut, and once a minute while its cuts are ahead or over 5 s apart.
It refuses the moments from a step forward to the highest time before a step back, if that returned the clocks to about where they were.
That also covers a backup whose own machine jumped and stayed wrong.

| Other ways | Why not |
|---|---|
| Refuse the moments that any step back repeats | Clocks that wrongly fall back by years would have every moment refused. |
| Pair a step back with the last step forward | A power cut counts as one. A correction of seconds, months later, would have all those months refused. |
| See a step back against the ceiling, as one forward | The ceiling falls with the clocks, and may rise by itself when a node returns. |
| Look for commit times that lie a microsecond apart | A busy shard has those too, and an idle one none. |

**A tester broke the first pairing twice,** on real processes. Clocks that were set right in two steps had the span end at the second, below the highest time. A jump of 8 s and then 40 had it begin at the later step, which was near enough by itself.
The span now ends at the highest time, and begins at the steps whose sum fits best. The tester then had a correction overshoot, which paired with nothing. So the steps after a step back now count with it.

**Cost.** Up to 16 pairs of times in a command that is logged once a minute, or every 5 s where records expire. A backup with rare cuts asks for a status once a minute.
Clocks that were slow, were corrected, and fall back by as much again have the moments in between refused. `--accept-lost-writes` gets past that.

**What no fix can cover.** If all clocks step forward and stay there, they were either slow before or are fast now. Every machine has the same readings in both histories (`TestAJumpThatIsNeverSetRightLooksLikeACorrection`, an expected failure).
A jump that comes or goes with a power cut is known only together with the time off, so it is missed if that is over a quarter of the jump.

**Still open.** A jump while the catalog has no leader is missed if it has ended by then. Each node would have to keep its own steps. [Three more holes](bug-clocks-that-creep-or-began-fast.md) were mended later.

**Tests.** `TestNoMomentIsRestoredThatLacksWritesAfterAJumpBetweenTwoCuts`, on a real process, failed before. `TestTheCatalogKeepsAJumpThatIsSetRight` adds power cuts and restarts in the simulation,
and `TestOnlyAStepBackThatUndoesAJumpMakesMomentsFast` has the pairing.
