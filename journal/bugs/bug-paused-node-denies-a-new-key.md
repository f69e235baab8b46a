# A paused node denied a new API key

**Who found it.** The test of the clients and protocols.

**How it showed.** Calls that waited at a paused node got `unauthenticated` when it woke.

**Cause.** Its last heartbeat, from before the pause, still passed for being in touch.

**Fix.** An answer counts for three seconds, and a key's creation waits longer than that for a silent node. If an old answer is
read just on waking, calls can still be denied until the next heartbeat.

**Test.** `TestAnAnswerFromBeforeAPauseDoesNotShowThatANodeIsInTouch`, which failed without the bound.

A second test still saw denials after pauses of 2.3 to 2.5 s. By reading, the paused node led the catalog, and its successor waits
only two seconds for the others. Now it makes a key only once every node has it or has been silent for 3.5 s, so just after
a failover that takes up to 1.5 s longer. `TestANewLeaderMakesNoKeyWhileASilentNodeWouldDenyIt` failed without that. An answer's age
now also counts from the sending of its heartbeat, which covers one that is read on waking.
