# A damaged replica that emptied itself forgot whose entries it had lost

**How it showed.** It was found by reading. It was shown in a unit test, and not on a cluster.

**Cause.** A damaged replica says where its log ended, so that another log can make up for the loss. It says so only to disks that have lived through the vector under which it logged, since another history has other entries at those positions.
One that found itself stale dropped that vector and kept the position, so any disk passed.

**Fix.** It keeps both while it is damaged.

**Test.** `TestADamagedReplicaThatStartsAfreshRemembersWhoseEntriesItLost`.

**Cost.** If it really was of an abandoned history, and every other voter has rebooted too, the shard waits until the damaged replica is given up.
