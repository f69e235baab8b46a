# A node whose directory was deleted went on serving

**Who found it.** A model that was new to the project, and followed the guide to a lost disk.

**How it showed.** After `rm -rf` of a running node's directory, `status --check` and all probes passed for as long as it
watched, which was 30 s. The node confirmed writes to a log that no longer had a name. No write was lost, since the other two
replicas had them. But a rolling restart would have gone on, and one more failure could have lost some.

**Cause.** Open files still take writes and syncs. The only sign was that the fingerprint could not be renewed, and that is only
a warning, since it also fails on a full disk.

**Fix.** With each look at the fingerprint, every 5 s, the node checks that `log/` exists, and stops if it does not. It then comes
back like any node with an empty or damaged disk. For up to 5 s its syncs still count, as do the last ones of any disk that is lost.

**Not covered.** A single open segment that is deleted from `log/`, or a directory that is swapped for another within the 5 s. [Both are now](bug-deleted-segment.md).

**Test.** `TestANodeStopsIfItsDirectoryIsDeletedWhileItRuns`, which failed without the fix.

## What else that reader stumbled on

- `status` offered `give-up --accept-data-loss` first, even where `--if-no-loss` would do. It now offers the harmless one first.
- Revoking a node's certificate beside a dead node stopped the cluster, and `status` then advised a give-up. The guide now installs
  the new certificate first, and `certs revoke` warns. `status` still cannot tell such a node from a dead one.
- Left as they are: logs name peers by number, `api-key revoke` leaves an audit entry for each try, and a repeated revocation is `not_found`.
