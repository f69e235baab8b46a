# A slow Go watch never got a change, and was told that it had them all

**Found by** an outside test. A loop that spent 2.5 s on each page got 11 empty pages without `More` after 20 writes.

**Cause.** The next page's wait began before the caller got the last one, so it was over when the caller returned. The page
was then made without a look at the answers that had come, from what each shard had said last. Nothing dated that, so a
silent shard also counted as having no more until its call timed out, some 7 s later.

**Fix.** The wait begins when the caller returns, and waiting answers are taken first. An answer from before a page began
counts for 250 ms, or while a call that followed it is not overdue. Otherwise the page says `More`, with the lag.

Merely saying `More` for an old answer was rejected: beside steady writes, `watch --exit` with a slow command would never
end. The page asks those shards again, and waits up to a second for them.

**Cost.** An idle watch yields an empty page every 3 s and not every 2, so that each shard has answered meanwhile. A caller
that takes over 250 ms for a page may cost each shard a second call for the next.

**Test.** `TestAWatchWithASlowCallerGetsItsChanges`, `TestAWatchAsksAgainIfItsAnswersHaveWaitedForItsCaller`,
`TestAWatchSaysMoreOnceAShardIsSilent`.
