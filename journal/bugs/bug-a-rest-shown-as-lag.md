# A rest that was shown as lag

**What happened.** Four fault tests on a busy machine ended with "the lag is not healthy after every fault was healed". Pages showed lags of 2 to 37 s, and the first such page of each had taken over half a second. No row was wrong.

**The cause,** by those times and by the code. An index that nobody uses [rests](../indexes/index-path.md), and the page that wakes it waits for its sources. It gave up after 500 ms, and then showed the whole rest as its lag.
But a source that answers within 2 s is healthy by P5. So a rest turned a slow moment into a broken promise.

**The fix.** The page waits for up to 2 s, if its deadline allows. While a source is down, the first pages after a rest now take that much longer.
`TestThePageThatWakesAnIndexWaitsForSourcesThatAreSlowButHealthy` fails without it.
