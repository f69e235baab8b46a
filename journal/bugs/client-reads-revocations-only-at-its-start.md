# A client reads revocations only at its start

- **Found by:** A reading of what the documents admit.
- **Seen:** A running Go client went on trusting a revoked node, though the list lay beside its `ca.crt`.
- **Cause:** The file was read once.
- **Fix:** It is read again, at most once a second, whenever a node's certificate is checked. That is at each handshake, and each second on the connections that carry records.
- **Test:** `TestARunningClientHeedsAListThatIsPutBesideItsCertificate`.
- **Cost:** One read of a small file a second.
