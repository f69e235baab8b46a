# An UnmarshalJSON method could no longer read `$bytes` itself

**Who found it.** The test of the clients and protocols.

**How it showed.** A Go type whose method expected `{"$bytes": ...}` was read by 0.1.0, and now got `invalid`.

**Cause.** An earlier fix gave every such method base64 text, for the sake of those that call encoding/json.

**Fix.** A record is read in its own spelling first, and with base64 only if that fails. Methods that need base64 are then called
twice. One Go value with methods of both kinds still fails, as in 0.1.0.

**Test.** `TestAMethodMayReadTheRecordsOwnSpellingOfBytes`, which failed without it.
