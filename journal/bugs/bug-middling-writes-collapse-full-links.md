# Batches of middling records collapse full links (fixed since)

This is the report from before [the fix](bug-middling-writes-on-full-links.md).

**Found by** the test of the fix for [writes beyond the network](bug-writes-beyond-the-network.md), with each of three nodes limited to 50 Mbit/s.

**How it shows.** 96 callers sent HTTP batches of 50 records of 15 KB. In 25 s about 1,000 puts succeeded, 15,000 ended `outcome_unknown`, and about 60% of another table's gets failed, in 3 of 3 runs. Six callers made 6,550 puts without a failure. With records of 17 KB, 4,985 puts succeeded, 872 timed out and no get failed. At 200 Mbit/s the batches passed twice.

**Cause,** by reading and by the run with 17 KB. Most guards ask whether one request is over 16 KiB: the gateway's refusal (`link.send`), `dwell`, the router's `spares`, the relay's refusal (`worker.admit`), and the leader's limit of 250 ms in place of 1 s. Many smaller writes fill a gateway's link unrefused, and gets wait behind them.

**Fix.** None has been tried: it was found too late. A gateway could refuse any write once its link's wait is long, and set `linksFullUntil` then too.

**Test.** `TestAGatewayRefusesMiddlingWritesThatHaveFilledALink` is an expected failure. A full link refuses 17 KB, and takes 15 KB. It shows only the gateway's guard, and not the collapse itself.
