# A write of several index shards has a primary

**The problem.** With `by_status` a close changes three index shards, and so placed all its marks before it committed. In the worst hour on 24 machines the merchants'
pages met those marks, and their reads at base shards rose from about 1,000 a second to 25,000. That filled the network and made the pages' p99.

**What cannot be had.** Two shards that each answer from their own memory cannot both switch at one instant. So all but one must have a time of doubt,
in which a page asks or waits. The choice is only which shard is spared, and how long the others' doubt lasts.

## The options

| | Doubt at the merchant's shard | At the others | |
|---|---|---|---|
| Mark all first | a round trip and a commit | the same | As it was. |
| A page waits for the mark's end, and reads nothing | the same | the same | It saves the packets, but a page's p99 becomes a commit's. Not built. |
| Commit, invalidate all, then tell all that it is revealed | a round trip | a round trip | Best if all indexes are read alike. But the top merchant would still nearly always have a row in doubt. Not built. |
| A primary, and hold back the others' feeds until it has answered | none | two round trips and a commit | A primary that is down stops every other feed (`model/two_indexes.pml`). Not built. |
| **A primary, and list the hidden entries in the others' feeds** | none | two round trips and a commit | Built. |

We had twice dismissed the last row on paper, because news of the reveal seemed to need a third message. It seldom does: the change waits among the gathered ones, and leaves
when it is revealed. It is listed only if a tick or a later change takes it along sooner. We had also counted only the close's messages, and not the pages' reads that its marks cause.

**Designs that we dropped on the way.** A watermark in place of the list would put every later change in doubt while one is stuck. A list of LSNs would leave a new index leader,
which has logged the change and forgotten its keys, unable to use it. A list of keys in every feed needs no rule for either, and nothing new in the index shard's log.

## What it costs

- A close that needs two marks takes a round trip more.
- If the primary is down, a read of that record, and a page of another index that spans it, wait for its election, or once for up to a lease. Other pages and feeds go on.
- An index that is read as much as the primary gains nothing from that write, and its mark stands a round trip longer.

**What holds it:** `model/primary.pml` (6,667 states; it breaks without any of five rules), `scenarios/primary_test.go`, and four planted bugs.
