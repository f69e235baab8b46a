# Large transactions collapsed full links

**Who found it.** The test of overload, with 192 callers who sent transactions of four new records of 75 KB at 200 Mbit/s.

**How it showed.** In 25 s, 47 succeeded and 794 ran out of time.

**Cause.** A round was given up after 250 to 500 ms, and a resolution after 1 s, which is less than full links need. Each new
attempt sent all the bytes again. Participants refused nothing, and a home judged its links before its open transactions had put
their bytes there.

**Fix.** A participant refuses a first step as it does a write: 47 succeeded, and 308 ran out of time. With rounds that also get 8
µs for each byte, up to 1.75 s: 131 and 352, of which 273 had committed and lost their results. With that time for resolutions
too, and a lane on busy links taking only the large transactions that it can finish in a second: 1,467 and 0. Each is one run.
After the last, none of the records of the 1,170 refused transactions existed. The cost is that a transaction of over 31 KB holds
its other records longer while one of its shards is down, by up to 3.5 s for each attempt.

**Test.** `TestAParticipantRefusesANewTransactionWhileItsLinksAreFull`, `TestALargeTransactionIsSentOnlyOnceOverSlowLinks` and
`TestAHomeOnBusyLinksTakesNoMoreLargeTransactionsThanItFinishes`.
The longer time for resolutions has no test of its own.
In a second run 731 succeeded, and 62 ran out of time.
