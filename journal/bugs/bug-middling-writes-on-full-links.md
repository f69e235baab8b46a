# Batches of middling records collapsed full links

**Who found it.** The test of overload, with 96 callers who sent batches of 50 records of 15 KB at 50 Mbit/s.

**How it showed.** In 25 s, 778 puts succeeded and 16,011 timed out. Of 23 gets of another table, 14 failed.

**Cause.** The guards of full links looked only at writes of over 16 KiB, and a batch is sent as single writes.

**Fix.** They now begin at 2 KiB. While its links are full, a gateway also sends no probes with a write that a live node already
has. A gateway still refuses no smaller write, and no run has tried those. Transactions still collapse. A trial had participants
refuse a first step as they do a write. In one run each, those that ran out of time fell from 794 to 308, but only 47 committed
either way, so it was not kept. By reading, a round is given up after 250 to 500 ms, which is less than full links need, and each
new attempt sends all its bytes again.

**Test.** `TestAGatewayRefusesMiddlingWritesThatHaveFilledALink`, which had been an expected failure. The rule for probes has no
test of its own.

**What is left.** The reproduction passed in two of three runs, with 5,256 to 11,074 puts. In the other, which shared its CPUs with
tests, 3 of 45 gets failed. Live peers were still taken for down 7 to 9 times.
Transactions were [fixed afterwards](bug-transactions-on-full-links.md).
