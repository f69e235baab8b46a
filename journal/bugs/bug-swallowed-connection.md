# A client stalled calls for 400 ms after a partition

It was found and first mended in [the refused work](../code/refused-work.md).

**How it showed.** Seconds after a zone's cut had healed, as its leaders returned, a page's p99 was 420 ms. Each slow call waited for a node that was up, and then went round by a follower.

**The cause.** During the cut the Go client had sent that node only probes, which another replica answered at once. A try that is withdrawn so soon was never pinged. So nothing watched the connection, and TCP backed off on it for ever longer.

**The fix.** A node owes a word for anything that it is sent, so a silent connection is ended and dialled again. A dial ends after 2 s, before TCP's pauses grow (`dispatch/link.go`).

**The test** is `TestANodeOwesAWordAlsoForATryThatIsWithdrawn`. `TestADialEndsBeforeItsPausesGrow` holds the dial's limit.

**The cost** is a ping to a node whose withdrawn try is the last thing sent to it. A node that takes over 2 s to accept a connection cannot be reached.
