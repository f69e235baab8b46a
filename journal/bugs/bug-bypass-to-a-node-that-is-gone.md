# A client kept to a bypass whose leader had left the cluster

**Seen.** Schedule 128 of the simulation ended with "m5 cannot join". For 45 s after the last fault, each call to the catalog ended with "this node knows of no node 4 to forward to", though the catalog had a leader.

**Cause.** The client's cached leader was a node that had been replaced, and the client had a bypass to it. The node in the middle refused each try at once as `unavailable`. The router took that for the leader's own answer, which renewed the bypass, confirmed the leader and paused the call. A paused call is never a probe, and the call was paused nearly always, so no other replica was asked. A client with few calls to the shard could stay so for good. No answer was wrong.

**Fix.** A forwarded `unavailable` says nothing of the leader. The call waits on its route, which asks every replica, and the bypass is not renewed. `TestABypassToALeaderThatIsGoneIsGivenUp` failed after its 5 s, and now takes under 50 ms.

**The seed did not replay.** It failed in one build and passed in the next, from the same source. Protobuf doubles the spaces in its text form in half of all programs, by a hash of the executable. That text went into the schedule's digest, from which `planSlowness` draws. Appending a byte to the test's executable showed it: two of eight copies failed. `note` now removes those spaces, which is the spelling under which the seed failed: without the fix it then failed in six copies of six.

A wrong guess was that the new rules for `init` kept the machine out. They had no part in it.
