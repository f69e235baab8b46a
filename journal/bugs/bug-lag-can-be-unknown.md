# A page's lag can be unknown (open)

**Who found it.** A comparison of the documents with P5, which wants a number in every response.

**How it showed.** `lag_ms` is `null` at an index shard's new leader, for as long as one source has not answered it. A page waits
up to 2 s for sources that seem to be up, so it takes a silent one.

**Cause.** Lag is the age of a fetch, by the clock of the node that sent it. A new leader has sent none that was answered.

**Why no true bound exists.** Let all replicas of the index shard restart while a source is out of their reach, and takes writes.
In one history they were off for a second. In the other they were off for a year, and their clocks were set back by as much.
Their disks and clocks read the same, and P5 may lean only on the rates of clocks. So any number is false in some history.
To log the time of day of each proof would give a good guess, but a false promise after a step of the clock, and idle shards would
have to write. The largest number would only be another spelling of `null`. To refuse the page would stop every query of that shard
for one dead source, where the promise is to answer and report. This was argued, and nothing was built.

**Test.** `TestANewLeaderBoundsItsLagBesideASilentSource` is an expected failure.
