# A scene of TestRaces took 167 s of its 180

**How it showed.** Once, on a busy machine, and no log was kept. We staged it by stopping two of the three nodes in turn, for 30 ms in every 40, during the first scenes.
In two runs of the old code a later scene then took 106 s and 41 s, where it usually takes a few. Without that, nine runs had no slow scene.

**Cause.** [Bug 58](bug-58-rests-that-were-cut-short.md), as far as that staging shows. The scenes that kill a leader first wait until the preferred node leads, and a node that had been slow in turn with another rested for minutes.

**Fix.** That of bug 58. In two runs with the same staging the slowest scenes took 7 s and 11 s. `TestRaces` is unchanged.

**Test.** `TestNodesThatAreSlowInTurnRestForNoLongerThanThatLasted`.
