# Two clocks that were wrong in turn made a majority

**Who found it.** The model of clocks.

**How it showed.** A node reads its peers' clocks. One is an hour fast, answers, and is mended. Another then goes an hour fast and
answers. The node dated its commits an hour ahead. The same happened if its own clock was the second to go slow.

**Cause.** A round counted readings that had never held at one instant.

**Fix.** An answer says whether its clock was set, or its process paused or started, within a round's 2 s. Such a reading counts
only if it agrees with the asker's clock. A round ends if that clock is set.

**Another design.** If such peers did not answer, the message would need no new field. But every restart would then wait 2 s.

**Test.** `TestTwoClocksThatAreWrongInTurnAreNoMajorityOfARound` was an expected failure, and now has real agents as peers.
`clocks.pml` breaks under `-DNO_STEADINESS` and `-DNO_NEW_ROUND`. The planted bug is `unsteady-clock-votes`.

**Cost.** A node with a wrong clock waits one more round, if its peers have just started and the catalog is down.
