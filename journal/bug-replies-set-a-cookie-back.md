# An overlapping request set the example shop's cookie back

**How it showed.** The tester of the clients reloaded the shop's page in a second tab. One page in fifteen lacked the order that its visitor had just placed.

**Cause.** Every reply overwrote the one cookie, so a read that began before the order put the older token back. Of two overlapping writes, likewise, one was forgotten.

**Fix.** A token's cookies are named by its hash, so none is overwritten with another. A request merges all that it carries, and its reply deletes only those.

**Test.** `TestRepliesThatCrossLoseNoWriteOfAVisitor`.

**Cost.** None in the store. After writes that overlap, a browser holds a token for each until its next request.
