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
for one dead source, where the promise is to answer and report.

**A trial for a plain change of leader.** There a follower's clock has run on, so the old leader could tell it how current the log is. In the scenarios we gave the new leader its predecessor's
last proof with an empty queue, by a shared variable in place of a message. The expected failure then passed, but a page was wrong: it had a lag of 151 ms, and lacked an order that a later page of another index showed as open.
The old leader had logged a close that its source still hid. Which changes are hidden is not logged, and only the unknown lag excuses such a page
(`TestANewLeaderReportsNoLagForAPageThatMayShowAHiddenClose`). Six other scenarios failed too, mostly since a known lag ended the wait for the sources' first answers, which could be mended.

To log the hidden changes would make the lag true. But a page that spans one must then ask the silent source, so it would fail where it now answers, and every close of a table with two indexes would log more.
The trial was dropped.

**Test.** `TestANewLeaderBoundsItsLagBesideASilentSource` is an expected failure.
