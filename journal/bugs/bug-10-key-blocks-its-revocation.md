# Bug 10: a key kept itself from being revoked

**How it showed.** The admin of one table sent failing changes under ids that were 55 s ahead. From the 4,097th on, every change
of every caller was refused as too old, `api-key revoke` among them (`key_blocks_its_own_revocation`).

**Cause.** The catalog kept one time for all callers, up to which it had forgotten ids.

**Fix.** The forgotten times are kept for each table, and once for the cluster (`catalog/outcomes.go`). That leaves an admin of the cluster, who shares
the revocation's scope. But a late revocation can harm only a key that was made after it. So each key keeps the times of the revocations before
its own creation, and its revocation is judged by those alone. No later request adds to them.
And the outcomes of revocations are kept apart, or a flood could have one forgotten while its caller still waits for the nodes.

**Tests.** `TestATablesAdminHasNobodyElsesChangeRefused`, `TestAKeyIsRevokedOnceWhateverAnAdminOfTheClusterDoes`.

**Cost.** Format 3. The catalog stores up to 16 spans for each key, and for each of 65,536 slots of table names.
