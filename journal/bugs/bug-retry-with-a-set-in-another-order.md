# A retry with a set in another order was invalid

**Who found it.** The test of the promises.

**How it showed.** An `add` of a set committed. Its retry, with the same members in another order, was told that its id had been
used for a different write.

**Cause.** A write's digest and its fingerprint both took a set for a list.

**Fix.** The digest sorts a set, and decides alone where both tries have one. The fingerprint must stay as version 0.1.0 stored
it, so the order still counts for a first try from before data format 5.

**Test.** `TestTheTriesOfOneCallMayListASetInAnyOrder`, which failed without it.
