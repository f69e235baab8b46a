# DynamoDB's conditions took an absent attribute for null

**Who found it.** The test of the clients and protocols.

**How it showed.** `paid = owed` held of an item with neither, so a guarded delete went through.

**Cause.** [An earlier fix](bug-absent-is-not-null.md) rewrote conditions in the HTTP API's backend, which DynamoDB's embeds.

**Fix.** The rewriting has a type of its own, which only our HTTP API gets.

**Test.** `TestTheGoSDK`, which failed without it.
