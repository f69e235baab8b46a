# Slow nodes overloaded their peers when a zone returned (half is fixed)

**Found by** [the runs on 24 servers](../cluster/scale.md#three-more-worst-hours-and-none-held).

**Fixed.** A node bears more stolen CPU while a peer is down. That ended as soon as the peer was heard, so the node handed over all that it led before the peer could lead anything.
It now lasts ten seconds longer. `TestASlowNodeLeadsOnUntilAPeerThatReturnsCanLead` was an expected failure, and passes. The cost is that a node with such a host may lead for that much longer. It was not run on many machines again.

**Still open.** A slow node that restarts takes back all that it led. `TestASlowNodeThatRestartsTakesBackOnlyWhatItCanLead` is an expected failure.

**The try that failed.** For its first five minutes a process declined leaderships whenever it was not at ease, and a peer was. But as a follower the slow node is at ease, with a usual delay of 0.3 ms.
All its leaderships came back within 0.6 s, and its delay passed 5 ms only 0.3 s later. Nothing warns of it, so the hand-back would have to take seconds for each step.
That would keep the stand-ins overloaded after every restart of a healthy node, so it was not tried.
