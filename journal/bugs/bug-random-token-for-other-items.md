# A random ClientRequestToken passed for other items

**Who found it.** A tester found the reuse of any token. [Our fix](../features/token-holders.md) left out the tokens that look like an SDK's.

**How it showed.** An application keeps a random UUID for a checkout, and repeats the call with a new order id. Both orders were placed.

**Cause.** To spare the SDKs' own tokens the cost, a UUID of version 4 got no check. Nothing in a request tells who has drawn it.

**Fix.** The exception is gone.

**Cost.** Every transaction that an SDK sends now has a further part for each table that it writes to. In the earlier runs, on an overloaded machine, that took a transaction of one item
from 11 to 15 ms to 32 to 44, and from 7 to 9 ms of CPU to 19 to 25. One of three items hardly changed. It was not timed again.
The part counts against an API key's rate, and the call fails while the token's shard has no majority. Plain writes and our own API's transactions are not affected.

**Test.** The case "a token for other items" of `TestTheGoSDK`, which was an expected failure.
