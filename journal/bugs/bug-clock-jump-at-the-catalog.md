# One jump of the clock at the catalog's leader expired live records

**Who found it.** The test of the core.

**How it showed.** The leader's monotonic clock jumped two hours, and 42 to 60 of 60 sessions were deleted an hour early.

**Cause.** The leader carried every reading forward by that clock, so both the agreed time and the cluster's time were one clock's word.

**Fix.** The agreed time is one that heartbeats have really shown. After a leap of either of its clocks, the leader forgets all readings and the cluster's time, and takes that from the nodes again, as a new leader does.

**A wrong guess.** That was not enough. After the jump the other nodes seem to have been silent for hours, and lose their say, so the leader's own clock was a majority of one. Now the number of clocks cannot fall for 7 s after a leap, and one node is most of three only if the others were given up.

**Test.** `TestAMinorityOfWrongClocksDeletesNothingAndMovesNoCommitTime`, "leaps". Planted: `catalog-ignores-its-leap`.

**Cost.** Records expire up to a heartbeat later, which is a second.
