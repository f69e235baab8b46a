# Any reader could set or push out a consumer's lag

**Who found it.** A reading of the code, as [a lead](../testing/leads-recovery.md).

**How it showed.** A note under another key and the same name replaced a lag of a minute by none.

**Cause.** Notes had no owner, and a table's readers shared one bound, in the catalog and in each gateway.

**Fix.** From format 5 a note belongs to its key, or to the operator, and each has its own bounds. Another's note is shown
beside it as `name@key`. A revoked or expired key holds no name, so replacing a key leaves no false alarm.

**Test.** `TestOneReaderCannotHideAnothersLag`, which was an expected failure.

**Cost.** The first key to use a name holds it. A consumer that moves from a certificate to a key leaves its old note for a week.
