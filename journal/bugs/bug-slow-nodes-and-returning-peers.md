# Slow nodes overloaded their peers when a zone returned

**Found by** [the runs on 24 servers](../cluster/scale.md#three-more-worst-hours-and-none-held).

**Fixed.** A node bears more stolen CPU while a peer is down. That ended as soon as the peer was heard, so the node handed over all that it led before the peer could lead anything.
It now lasts ten seconds longer. `TestASlowNodeLeadsOnUntilAPeerThatReturnsCanLead` was an expected failure, and passes. The cost is that a node with such a host may lead for that much longer. It was not run on many machines again.

**The other half.** A slow node that restarted took back all that it led.

**The try that failed.** For its first five minutes a process declined leaderships whenever it was not at ease, and a peer was. But as a follower the slow node is at ease, with a usual delay of 0.3 ms.
All its leaderships came back within 0.6 s, and its delay passed 5 ms only 0.3 s later. Nothing warns of it, so the hand-back would have to take seconds for each step.
That would keep the stand-ins overloaded after every restart of a healthy node, so it was not tried.

**A second try failed too.** The young process declined more for half a second after each election. All three shards were back within 0.25 s all the same.

**The fix** is at the stand-in, which knows whether it can wait. If its lane is at ease, and its peers are on other machines, it hands a busy shard back only to a node that is at ease too, in steps of a second instead of a tick.
One that is not at ease hands back as before. `TestASlowNodeThatRestartsTakesBackOnlyWhatItCanLead` fails without that. In today's simulation its node is not at ease even as a follower, so no test shows what the longer steps gain.

**Cost.** Busy shards return up to 18 s later. After five minutes a slow node gets the rest in any case, as one that has ceded them does. It was not run on many machines.
