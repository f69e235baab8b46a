# The Go client never found the leader beside a cut-off node

**Who found it.** An outside test, at e3f7414d.

**How it showed.** One of three nodes was cut off from its peers, and clients still reached it. Of 1,000 logins a second, 11 to 33% timed out for as long as the cut lasted. Relayed pages did the same.

**The cause.** The cut-off node denied that it led and named nobody, so the route had no leader. Only a hint or a leader's answer gave it one again. But a client cannot tell a leader's answer to a login from a follower's, so with nothing but logins no answer counted.
Each call went to the shard's first member, and if that was the cut-off node it waited to be drawn as a probe.

**The fix.** While a route's leader is missing or suspect, a replica that serves a call shows the way: to the leader that it names, or else to itself (`servedByAnother` in `router/answer.go`). That counts as a hint and releases the waiting calls, each of which follows only three hints.

**The cost.** None that we know.

**The test** is `TestALeaderIsFoundByCallsThatAFollowerCanServe`.
