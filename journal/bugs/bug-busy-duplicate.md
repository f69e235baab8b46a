# A shared unique value went unnoticed, and logged in one of its owners

**Who found it.** The test of the fixes.

**How it showed.** While one of two records with a value was written in every round trip, no walk ended. A rebuild served nothing,
and a restored index returned one of the owners. So did one whose walk waited for a dark machine.

**Cause.** A holder counted only if its entry had kept its version through a catch-up, and an entry that carries its record gets a new
one at each write. Lookups refused a value with two entries only once a walk had listed some duplicate.

**Fix.** A holder counts unless its entry was deleted meanwhile (`State.Watch`). A lookup refuses two entries from the first suspicion on.

**Cost.** Until the walk after a restore has ended, the lookup of a value that is just changing hands can be `unavailable`.

**Test.** `TestADuplicateThatIsOftenWrittenIsFound`, `TestAValueThatARestoreHasLeftSharedIsNotServedBeforeTheWalkFindsIt`.
