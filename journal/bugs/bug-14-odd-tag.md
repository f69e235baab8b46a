# Bug 14: an odd tag passed the limit on fields

**How it showed.** Any key stalled a cluster with requests of a million empty conditions, which the node's loop decoded before it looked at rights (`odd_tag_passes_the_field_limit`).

**Cause.** The count stopped at the first tag or value that it found malformed, and left that to the decoder. But the decoder cuts field numbers to 32 bits and values to 64, and goes on.

**Fix.** What cannot be counted is `invalid`, undecoded. A sibling: gRPC and HTTP calls were charged for their bytes but not for their fields, so 20 KB could hold 1 MB. They now reserve for those before they decode.

**Tests.** `TestAMessageWhoseFieldsCannotBeCountedIsRefusedUndecoded`, `TestACallIsChargedForItsFieldsBeforeTheyAreDecoded`.

**Cost.** An HTTP lookup's commas are counted.
