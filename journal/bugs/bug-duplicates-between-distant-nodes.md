# Duplicates were never listed between distant nodes

**Who found it.** The test of the clients and protocols.

**How it showed.** With 20 ms between nodes, a list of 600 pairs always ran out of time.

**Cause.** A page counted as progress only once all the values of its first reading were confirmed.

**Fix.** It may end after any sixteen.

**Test.** `TestMoreDuplicatesThanOneCallHasTimeToConfirmAreListed`, which failed without it.
