# A token's holder failed every transaction of a table with short keys

**Who found it.** A tester of [the holders](../features/token-holders.md), on real processes.

**How it showed.** With `max_bytes` of 26 on a key, each of DynamoDB's transactions was a `ValidationException` for a part that the caller had not sent.

**Cause.** The holder's key always had 32 letters or 16 bytes.

**Fix.** It is cut to the type's size. It may then be the key of one of the call's own items, which holds the token in its place.
A call of 100 items had no holder, so its token could be used again. Holders now come on top of that limit.

**Cost.** With a very short key, a transaction may wait for an item that it does not name.

**Test.** The case "a token beside short keys and many items" of `TestTheGoSDK`, which failed in all three ways.
