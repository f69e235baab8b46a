# An overlapping request set the example shop's cookie back

**How it showed.** An independent test of the clients reloaded the shop's page in a second tab. One page in fifteen lacked the order that its visitor had just placed.

**Cause.** Every reply overwrote the one cookie, so a read that began before the order put the older token back. Of two overlapping writes, likewise, one was forgotten.

**Fix.** A token's cookies are named by its hash, so none is overwritten with another. A request merges all that it carries, and its reply deletes only those.

At first it deleted them outright. An independent test of the fix found that curl's jar heeds only the last deletion in a reply, so parts of long tokens piled up and crowded the live one out. The others are now emptied, and expire after a second. With long names a hundred of those still overflowed its header, so the names are short (`TestATokenOfAnyLengthComesBackFromABrowser`).

**Test.** `TestRepliesThatCrossLoseNoWriteOfAVisitor`.

**Cost.** None in the store. After writes that overlap, a browser holds a token for each until its next request.
