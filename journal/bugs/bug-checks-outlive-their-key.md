# Checks and refusals were answered after their key had ended

**Who found it.** A reading of the code.

**How it showed.** A key that was revoked while its transaction of checks waited learned whether they held. A refused write gave
it the record.

**Cause.** Credentials are looked at again only before the answer to a read, and these counted as writes.

**Fix.** A transaction of checks alone, and any refusal that has records, are reads for that purpose, in every protocol. A write
that was made is still reported. It costs those answers one more look at the key.

**Test.** `TestAKeyThatIsRevokedMeanwhileLearnsNothingFromChecksOrRefusals` and `TestChecksAreNotAnsweredOnceTheirKeyHasEnded`.
Both failed without it.
