# A set-back in a restore's last step made an empty table serve

**Who found it.** The test of the operator's tools.

**How it showed.** The restore ended with exit code 0. The table had none of its 8,000 records, and no unique index.

**Cause.** The request that finishes a restore was repeated through the outage, and the table was not looked at again.

**Fix.** The request names the catalog's era in which the indexes and the count were checked. In another era it fails, and the
restore checks again.

**Test.** `finishAfterASetBack` in test/backup.

## What is left

The same test found that a backup does not notice a set-back if it had read none of the lost writes. Take snapshots of all disks at noon.
In one history the power fails at that instant and returns at one. In the other the cluster takes writes until one, and then starts on the snapshots.
The disks and the backup have the same bytes in both. In the first, a restore of half past twelve is right and must work.
So nothing can refuse it in the second. `unreadLostWrites` is the expected failure.
