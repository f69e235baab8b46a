# A scan of a unique index lacked a record that changed its value

**Who found it.** The test of the fixes to queries.

**How it showed.** About two in a thousand whole scans lacked a record.

**Cause.** A scan stops seeing an entry once its removal is admitted, but a unique index noted the departure only when that was
logged.

**Fix.** Every index notes it on admission.

**Test.** `TestAScanOfAUniqueIndexLooksBackBeforeAMoveIsLogged`.
