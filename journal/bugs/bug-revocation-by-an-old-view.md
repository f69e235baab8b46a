# `certs revoke` judged nodes by a view that was behind

**How it showed.** A repeat of the tests of processes found it: `TestADrainedNodeThatRevocationsHavePassedOverTakesNoCredentials` failed once in 20 runs without the race detector.
The command told the operator to give up a drained node. That succeeded, and the command, run again at once, named the same node. This came with [the fix that makes it wait for such a node](bug-drained-node-vouches.md).
By reading, the opposite could happen too: it succeeded without telling a node that had just joined.

**Cause.** A give-up returns once the catalog has it, and a node's view follows a moment later. The command went by that view. Its three rounds take no time if a dead node's port refuses them.

**Fix.** After the first round, which spreads the news, the node reads the catalog at its leader. The later rounds and the verdict go by that. If the catalog does not answer, the node's own view counts, as before.

**Test.** `TestARevocationNamesNodesByTheLatestCatalog`, for both cases.

**Cost.** One read of the catalog. While that is down, the command takes up to 1.5 s longer.
