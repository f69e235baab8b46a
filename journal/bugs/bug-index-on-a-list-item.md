# An index on a list's item was ready and empty

The test of a new user's steps found it.

**How it showed.** A unique index on `emails[0]` guarded nothing.

**The cause.** The path was taken for a name.

**The fix.** A new index with such a path is refused.

**The test** is `TestAnIndexThatWouldByMistakeBeEmptyIsRefused`.

**The cost.** A field that really has such a name gets no new index, except in a table of DynamoDB's protocol.
