# Three queues served only the requests that were about to time out

**Found by** an outside test of 9da4970ae, on three nodes of one CPU each, with no fault.

Each queue was first in, first out, and let a request wait for all of its time. In a crowd the first in line then always had a few milliseconds left. Its work was done, and it timed out.

| Queue | Showed as | Now | Test |
|---|---|---|---|
| The gate of costly pages, which refused only after a fixed second | With a timeout of 1 s, 2,400 full pages a second fell to 3. | A third of a call's time stands for that second. At twice a capacity of 2,578, 2,412 were answered. | `TestACrowdWithAShortTimeoutGetsAsManyPagesAsTheGateLetsIn` |
| Pages of large records, which refused none | 400 pages of 1 MB a second fell to 3. | A page is refused after two thirds of its time. On a busy machine, 67 a second were answered before the crowd, and 114 in it. | `TestACrowdOnPagesOfLargeRecordsGetsAsManyAsCanBeRead` |
| Large writes beside another tenant | With a timeout of 1 s, 830 a second fell to 43, and the rest were `outcome_unknown`. | A write is refused after half of its time. At a capacity of 606, 743 were acknowledged. | `TestALargeWriteWithAShortTimeoutIsRefusedWhileItHasTimeLeft` |

Each test failed without its fix. The new figures are one run each of the finder's scripts.

**Our first fix for large pages failed.** It refused a late page when its turn came, which passed the test. But on real nodes 294 a second still fell to 66, and 4,598 timed out in 10 s.
Each refusal took a turn of the lane, and those are long beside such pages. So a timer refuses them, and a job whose request has ended takes no turn (`TestJobsWhoseRequestsHaveEndedTakeNoTurnFromTheNext`).

**The cost.** A call that would have been served in the last third or half of its time is now `overloaded`. With the default timeout that is so only for large pages.

**The fix made relays refuse too early,** as the next tester found. A relay gives a shared page with tokens about 100 ms, and the queues took that for its callers' time. Around bursts 1 to 10% of such pages were `overloaded`, though they had 5 s.
The short time travels in the message, so the queue cannot tell. To serve each asker alone would multiply the calls in a real overload. So a page that is refused under a shortened deadline is tried once more, still shared, with 3 s.
The finder's script then had no refusal in 6,000 pages, twice, and `TestASharedPageThatIsRefusedForItsShortDeadlineIsTriedOnceMore` failed before. It costs an overloaded shard one more call for each such window, in which a late token can hold up the others for 3 s.

**What is left.** A crowd's large pages are refused after 3 s and not at once, and 2% of them still timed out. Identical ones are not shared.
