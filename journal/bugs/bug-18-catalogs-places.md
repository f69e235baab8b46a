# Bug 18: one account took all of the catalog's places

**How it showed.** The admin of one table sent changes that had to wait, and hung up, over and over. The catalog then refused other tenants, and heartbeats (`hung_up_changes_take_the_catalogs_places`).

**Cause.** Administrative calls reached the shards as the cluster's own work, which has no share. They also went on after their caller had gone and got its memory back.

**Fix.** All of them go through `onBehalf`: changes and reads of the catalog, `verify` and checks of replicas. It names the account, and cancels the call when the caller goes. The call's memory stays charged until the host has let go of it.

**Test.** `TestAdministrativeCallsNameTheirAccountAndEndWithTheirCaller`.

**Cost.** A change whose caller hangs up before the catalog has decided it is no longer made. Its outcome was unknown to that caller before, too.
