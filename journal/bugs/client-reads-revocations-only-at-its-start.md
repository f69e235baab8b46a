# A client reads revocations only at its start

- **Found by:** A reading of what the documents admit.
- **Seen:** A running Go client went on trusting a revoked node, though the list lay beside its `ca.crt`.
- **Cause:** The file was read once.
- **Fix:** It is read again, at most once a second, whenever a node's certificate is checked. That is at each handshake, and each second on the connections that carry records.
- **Test:** `TestARunningClientHeedsAListThatIsPutBesideItsCertificate`.
- **Cost:** One read of a small file a second.

The Python client had only its caller's `SSLContext`, which names no file. Its `tls` now also takes the directory, and it checks
each connection against the list before each call. It reads the serial numbers itself, so that lists add up as they do in Go.
`test_trust.py` shows it for both clients. It uses the new argument, and so was not run on the old code.
