# The guide's restore made a revoked certificate valid again

**How it showed.** An independent test of the operator's tools found it on real processes, in 2 runs of 2. Every node went back to a backup from before a revocation, by the guide's steps. `status --check` passed, `certs list` said "revoked", and the certificate dropped a table.

**Cause.** The nodes keep their lists in their data directories. Only the CA's directory still had the revocation, and the guide spoke of API keys alone.

**Fix.** A `status --check` that passes gives the nodes the list in its `--certs` directory, if that has an administrator's certificate. That is the restore's last step.
Until then no node can know, unless the list has been copied into its directory of certificates. The README's known issues say so.

**Test.** `TestAPassingCheckRevokesWhatARestoreOfEveryNodeHasRevived`.

**Cost.** Such a check makes one more call, and waits some seconds for a drained node that is silent.
