# Revocations side by side were missing from the operator's list

**Who found it.** The test of the operator's tools.

**How it showed.** Six runs of `certs revoke` at once all succeeded, but `revoked.crl` lacked some. After a restore those
certificates worked again.

**Cause.** Each run read, extended and replaced the list without a lock.

**Fix.** A run holds a lock on the CA's certificate meanwhile.

**Test.** `TestRevocationsSideBySideAreAllListed`, which failed without it.
