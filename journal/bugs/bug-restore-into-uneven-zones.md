# A table of five replicas could not be restored into zones of 3, 1 and 1 nodes

**Who found it.** The test of the operator's tools.

**How it showed.** The whole restore failed, though it worked with two nodes fewer.

**Cause.** The restore had its own copy of half of the catalog's rule for room.

**Fix.** The copy is deleted. If the catalog refuses five replicas, the restore asks for three, and passes on the reason.

**Test.** `fewerNodes` in test/backup demands the catalog's reason.
