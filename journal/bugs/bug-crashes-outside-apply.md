# A crash in a leader's code went from node to node without end

**Who found it.** We had noted it when [crashes in `Apply`](../recovery/small-failures.md) were contained. No such bug is known, so a test plants one.

**How it showed.** With an assertion that fails at each request to one shard, and a client that keeps trying, each new leader crashed its node. No shard of those nodes served for long.

**Cause.** Only `Apply` noted whose crash it was.

**Fix.** Each way into a replica does: a request, a message, a tick, the end of a turn, and the callbacks of a shard's code. A follower's crash counts as one at its next entry, so a second there closes it.
A leader's is treated more gently, since its cause may pass: from the second in a day the replica does not campaign for 30 s, and then for twice as long each time, up to half an hour. It still votes and
takes entries, so no rule of safety is touched, and the shard comes back unaided.

| Other ways | Why not |
|---|---|
| Close a leader's replica too | One bad request would close a shard until an operator came. |
| Refuse hand-overs during the rest | The leader would try again every 2 s, and hold its writes up each time. |
| Blame the replica that was last woken, which needs no `defer` | A panic in the lane's own code would be put down to an innocent one. |

**Cost.** One `defer` for each event, which we did not time.

**Two flaws that a loaded machine showed.** The test's first form wanted six crashes, but two replicas that rest already leave a third with the shortest log unelected. It now wants four.
And we counted up to twelve: the notes named the program by its file's time, which other tests changed by building it again, so the nodes forgot their crashes. They now go by the hash that Go puts
at the start of the file (`TestABuildThatIsInstalledAgainIsTheSameProgram`).

**Not covered.** A panic outside any replica's work, on another goroutine, or while a replica is opened. A bug that strikes only one node's leader crashes it again whenever it is handed the lead.

**Tests.** `TestARequestThatKeepsCrashingLeadersStopsOnlyItsShard`, which failed before with "the nodes keep crashing", and `TestALeaderRestsLongerAfterEachCrash`.
