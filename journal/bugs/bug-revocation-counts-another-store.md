# A revocation counted whoever answered at a node's address

**How it showed.** An independent test of the operator's tools found it on real processes, in 2 runs of 2. A node was off, and a new one had its address. `certs revoke` succeeded without naming the first, which later accepted the certificate.

**Cause.** The exchange of lists did not ask who had answered.

**Fix.** It counts a node only if the store that answers is the listed one. That also covers a node that runs without its volume.

**Test.** `TestARevocationDoesNotCountAnotherStoreAtANodesAddress`.

**Cost.** One more round trip to each node in a revocation.
