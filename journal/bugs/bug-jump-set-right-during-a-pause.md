# `restore --at` lacked writes if a small jump was set right during a pause

**Who found it.** We did, when we asked how `TestNoMomentIsRestoredThatLacksWritesAfterAJumpBetweenTwoCuts` could fail on a busy machine. A script then showed it on a real node.

**How it showed.** A lone node's clock jumped by 20 s, and was set right while the node was frozen for 4 s. No backup ran meanwhile. A moment in between was restored without a write from before it.

**Cause.** After such a pause nobody knows what the time was just before. The catalog dates the step back from its last logged time plus a minute, the most that can have passed.
So a step of 20 s looked like one of up to 80, and [paired](bug-jump-between-two-cuts.md) with no jump.

**Fix.** Such a step says that it may be a minute smaller, and pairs with any jump within that range. That only adds to the moments that are refused.

**Cost.** Such a step can also pair with an earlier power cut of under a minute, and the moments since then need `--accept-lost-writes`.

**Test.** `TestAStepBackThatNoLeaderSawUndoesASmallJump` failed without it, as did the script.

**The test's own margins.** It slept for a second before the jump, which the catalog dates by its last look at the clocks. And it took the end of a note in `status` for the step back, though that is also
missing while the catalog has no time. It now waits until the agreed time has passed that second, and until each step is listed. Its 2 s after the span cannot be used up, since a step is dated before it is listed.
