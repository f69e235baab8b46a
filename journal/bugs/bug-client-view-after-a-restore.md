# A Go client's view outlived a restore

**How it showed.** It denied new tables for good.

**Cause.** It took only views with a higher version.

**Fix.** A read of the catalog names its era, and a confirmed view replaces one that has diverged from it.

**Tests.** `test/durability/restore_test.go`.

**Cost.** One field in the request.
