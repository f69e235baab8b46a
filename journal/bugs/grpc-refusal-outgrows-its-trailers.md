# gRPC refusal outgrows its trailers

- **Found by:** The test of the clients.
- **Seen:** A failed condition arrived as INTERNAL.
- **Cause:** The whole error went into the trailers.
- **Fix:** The node reads the limit that the caller announces, fits the error to it, and marks what is left out.
- **Test:** `TestEveryProtocolTellsWhatBecameOfLargeWrites`.
- **Cost:** For a large record, a caller must raise its limit.
