# Requests that had ended stayed in memory, uncharged

**How it showed.** Thousands of small updates that queued on four records of 390 KB took a node of 256 MiB to 589 and 757 MiB. Large puts, or large queries, of which most were cancelled took it to 344 in 6 s.

**Cause.** A request is charged until it is answered, and many queues were said to be bounded by open requests. But they kept those that had ended until these reached the front.
A latch's queue also kept every finished write, with its record, in the front of its array for as long as the key stayed busy. And a write that is under way goes on without its caller.

**Fix.** At each tick every such queue forgets what has ended: latches, barriers, hidden changes, prefetches, large, unleased and coalesced pages, and requests that came early.
A write that outlasts its caller, or is hidden with a large record, is charged anew (`sweep` in `base/bounds.go`). The three attacks then peaked at 232, 185 and 182 MiB.

**Tests.** `scenarios/ended_test.go`. The queues of barriers, prefetches, unleased and coalesced pages and early requests were mended on reading. They have unit tests.

**Cost.** A look at each open write at each tick.
