# `restore --at` lacked writes after clocks that crept, or that began fast

Each is a hole in [the catalog's record of steps](bug-jump-between-two-cuts.md). In each a moment was restored without a warning, though writes that had been acknowledged before it had later commit times.

| Who found it | How it showed | Cause | Fix |
|---|---|---|---|
| A tester, on real processes | The clocks were 30 s fast from the first start, and were set right beside a running backup. A later moment had 0 of 20 writes. | The backup carried its first, fast answer forward, and never asked again. A step back that undid no jump counted for nothing. | It asks again once its cuts fall behind. A step back counts by itself if the backup's own clock says that it has set the clocks right. |
| A tester's lead, staged in the simulation | Clocks went ahead, or came back, by under 5 s at a time. | Each logged ceiling was a new baseline. | The small steps' sum is logged too, and is a step once it passes 5 s. Of more than 16 steps, near ones of one direction are joined. |
| We did, as we wrote an expected failure | A jump came while the catalog was down. | It was dated at the catalog's return. | It is dated from the last time that a leader looked. |
| A tester, on real processes | The moment that a refusal advised lacked all 30 s of the stall's writes. | The span ended at the catalog's vote, and the nodes went on by the fast time for another 0.9 s. | It ends 5 s later. A node that hears of the step later than that is not covered. |
| The next tester | The same, if one clock was 4.5 s faster than the other fast ones. | A node within 5 s of the cluster's time dates commits by its own clock, and the 5 s had to cover that and the delay. | It ends 10 s later. The test failed before with a moment 9 s after the step, and its two tests wait 5 s longer for one that is restored. The tester's script then passed three times of three. |

**Our first form missed steps of 4 s.** Those are over a node's stride, so the leader forgets the time, and under the tolerance, so the nodes then tell it their new clocks. After a leap the gain now goes by the ceiling.

**Not chosen.** A lower threshold for one step would only move the limit, and late heartbeats would fill the list. Joining any two old steps would date a jump at some power cut of months before.

**Cost.** One more number in the logged ceiling, which is also logged when the clocks have moved by a second. A step that follows a change of the catalog's leader can have up to a minute more refused.
If the backup's machine wrongly falls back with the nodes, the repeated moments need `--accept-lost-writes`.

**Still open.** A jump that is over before the catalog returns (`TestAJumpThatIsOverBeforeTheCatalogReturnsIsKept`, an expected failure). Only the nodes' memory has seen it, and a restart empties that.
A correction that is followed by a power cut of about its own length passes for clocks that were slow for a while, unless a cut has seen it.

**Tests.** These failed before: `TestNoMomentIsRestoredThatLacksWritesAfterClocksThatBeganFast`, all 14 cases of `TestTheCatalogKeepsAJumpThatComesOrGoesInSmallSteps`, and `TestAJumpThatTheCatalogHearsOfLateIsDatedFromItsOutage`.
