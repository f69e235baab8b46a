# A woken original called itself the copy

**Found by** a tester, with the outside check's plan `twin`: in three of four runs at a94da515, two of six at 9da4970a, and neither of two with 0.2.0.

**How it showed.** A hung node woke, cut off from the copy that had taken its place. It exited with 1, said that its directory was the copy, and advised stopping the node that served. No answer was wrong, and the copy served on.

**Cause,** by reading. The copy's higher rank shows the original a rollback. Its look for the copy fails across the cut, so it starts again, and is refused once the copy is in reach. That refusal took every newcomer for the copy.

**Fix.** The message no longer says which it is, and advises stopping the other only if this is the one to keep. `TestARefusedTwinDoesNotClaimToBeTheCopy` failed before.

The original still exits there instead of standing by. The guide allows that, but the outside plan counts it as a breach.
