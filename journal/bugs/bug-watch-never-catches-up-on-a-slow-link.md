# A watch hardly advanced on a slow link

**Who found it.** The test of the clients.

**How it showed.** At 5 Mbit/s a snapshot of 10 MB had not ended after 100 s and 62 MB.

**Cause.** The calls for a page had 5 s each. Their answers came too late together, and were asked for again behind themselves.

**Fix.** Once a call has used half its time, the next ones of that reader get four times what it took, up to a minute. The
snapshot then took 27 s and 17 MB, in one run.

**Test.** `TestAWatchGivesSlowAnswersMoreTime`.
