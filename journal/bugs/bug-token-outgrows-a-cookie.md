# A session's token outgrew its cookie

**How it showed.** An independent test of the clients found it with the example shop, in 3 runs of 3. After some 235 orders in a table of 270 shards, about one page in twenty lacked the order that its visitor had just placed.

**Cause.** A token has a position for each shard and era. Beyond 4,096 bytes the browser silently kept the older cookie. Both clients' documents said that a token fits in one.

**Fix.** The shop splits the token over as many cookies as it needs, and the documents give its size. A token cannot be made shorter by forgetting old writes, since a restore may have lost any of them.

**Test.** `TestATokenOfAnyLengthComesBackFromABrowser`.

**Cost.** None in the store. An application that keeps tokens in one cookie must do the same.
