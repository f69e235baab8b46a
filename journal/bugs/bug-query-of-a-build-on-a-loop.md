# A query by HTTP of an index that was being built stopped a node with costly checks

**What was wrong.** A quick call by HTTP runs as a [task on a loop](../speed/http-on-loops.md), and its context says so.
If the copy of the catalog refuses the call, the dispatcher goes on with it on a goroutine, under the same context.
For an index that is being built, that goroutine asks the index's shard by a blocking call. The assertion that no call
waits on a loop found the task in the context, and stopped the process, although no loop was waiting.

That assertion is only in builds with `-race` or `-tags failpoints`, so releases were not affected. It took two queries
of the build within a second, the second on a connection that was kept alive.

**How we knew.** A client that kept its connections went on querying while an index was added. All five nodes of a
build with failpoints died within twenty seconds. Three earlier runs had missed it: two used a release build, and in
the third no query happened to meet the build.

**The fix.** `confirm` in `dispatch/unfinished.go` takes the task out of its context, as `callAside` does.
To take it out of every asynchronous call's context would cost an allocation for each, and would hide the type by which
`deadline.Interrupted` avoids a timer. `TestAQueryOnALoopIsRefusedWhileItsIndexIsBeingBuilt` panics without the fix.
