# The index's own shard says that it is not ready

**The problem.** A client's copy of the catalog may be behind, so it read the catalog before it refused a query. A client's reads were shared, at most 100 a second.
But a build takes hours, and a thousand clients that query it meanwhile would have sent one Raft group 100,000 reads a second.
What must stay: nobody is told `index_not_ready` after anybody has been told `ready`.

| Option | |
|---|---|
| Keep a long poll on the catalog, and refuse by the copy | The news may still be on its way when the caller has heard it from elsewhere. Wrong, and not built. |
| The same, and the catalog announces `ready` a lease's length ahead | It leans on clocks, delays every build, and costs the catalog more with each client. Not built. |
| Read less often, and let the queries wait | Right, but it only trades load for delay. Not built. |
| A complete shard answers without waiting for `ready` | Another shard may yet find a duplicate, and fail the build (P6). Not built. |
| **Ask the query's shard, and believe it only while it is incomplete itself** | Kept. |

The index cannot be ready before every shard has logged that it is complete. So a leader that has not, after a barrier, knows the answer without the catalog, and marks
its refusal as final. After any other answer, or 500 ms of silence, the client reads the catalog as before. A query to a ready index does nothing new.

**Our wrong guess** was that this is all. A build that fails, or falls off a change log, was replaced without waiting for its shards. One of those, if cut off, would go on saying
"not ready" to a client with an old copy after the next build was ready. So the next build now waits for their fences, as a drop does.
A build that replaces a ready one does not wait, since complete shards never say so.

**Numbers.** 200 queries in a row read the catalog 200 times before, 10 ms apart. `TestQueriesToAnUnfinishedIndexLeaveTheCatalogAlone` now allows 10, for a machine that stalls.

**What still reads the catalog**, at most 100 times a second for each client: queries while the table is being sampled, between their own shard's completion and the last one's,
and to an index that has failed or does not exist. The simulation's client does not use this path, so it is held by tests of its three parts: client, shard and catalog.
