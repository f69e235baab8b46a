# On a slow network a refused write ended in doubt, with no fault

It was found and first mended in [the refused work](../code/refused-work.md).

**How it showed.** Up to ten writes in a million got `outcome_unknown` on a healthy cluster, all from slow machines.

**The cause.** A slow write is also sent to the followers, as a probe. A refusal that comes while those are out cannot end the write, so it is sent again. By then the probes had been refused, so that try was no retry, and its refusal was not logged. It met the next probe, and so on until the router gave up.

**The fix.** Once a refusal has been passed over, every further try asks for a logged result (`router/call.go`).

**The test** is `TestAWriteThatWasRefusedBesideAProbeAsksForALoggedResult`.

**The cost** is one Raft commit for such a refusal.
