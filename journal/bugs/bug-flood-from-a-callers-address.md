# A flood from a caller's own address ended its handshake

**Who found it.** A reading of what the documents admit.

**How it showed.** Enough idle connections closed any slower one from the same address.

**Cause.** The oldest stranger of the heaviest address went first.

**Fix.** One that has sent nothing goes first, if it is in that address's older half. To take the newer half too would let a flood
that speaks have each newcomer closed before it could. A flood that sends handshakes is left: until a caller has shown
credentials, it looks just like one of those. To keep the oldest in place of the newest would only change who is shut out.

**Test.** `TestAHandshakeOutlastsAFloodFromItsOwnAddress`, which failed without it, and has an expected failure for the rest.
