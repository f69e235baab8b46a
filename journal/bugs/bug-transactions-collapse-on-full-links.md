# Transactions collapse on full links (fixed since)

This is the report from before [the fix](bug-transactions-on-full-links.md).

**Found by** the test of the fix for [writes beyond the network](bug-writes-beyond-the-network.md), with each of three nodes limited to 200 Mbit/s.

**How it shows.** Transactions of four new records of 75 KB, without conflicts, run out of time where they should be refused as `overloaded`. No get failed. Each run took 25 s, on a busy machine.

| Callers | Committed / out of time, in each run |
|---|---|
| 6 | 1,449 / 0; 1,559 / 0 |
| 96 | 82 / 426; 348 / 358; 763 / 202 |
| 192 | 289 / 702; 220 / 826 |
| 96, with plain puts of the same bytes | 1,223 / 61 |

**Cause,** by reading. `term.serve` asks `refuseWrite` about a transaction only at its home, and never for a `TxnStep`. The home judges its links before the later rounds have put their bytes there. Each round then waits in full queues until the deadline has passed.

**Fix.** None has been tried: it was found too late. A participant could refuse a first step as it does a write, and the home pass that on as `overloaded`. The bytes of a home's open transactions need a bound too.

**Test.** `TestAParticipantRefusesANewTransactionWhileItsLinksAreFull` is an expected failure. A leader that refuses a plain write takes a first step of the same size. It shows neither the home's part nor the collapse itself.
