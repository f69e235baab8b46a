# Revoked keys were served by waiting calls and restored nodes

**Who found it.** The test of rights and bad input.

**How it showed.** A feed's call returned changes after its key was revoked. After a restore of all directories, revoked keys and
certificates worked again. A node that was cut off denied a new key.

**Cause.** A call was authorized only at its start. Revocations were kept only in the cluster.

**Fix.** A read is authorized again before it is answered. An adopted or blank node is in doubt until it hears from one that is
not, or from `status --check` with the CA's key, which repeats the revocations in the operator's directory. A second test broke
the first version twice. The check ended the doubt only in a healthy cluster, which nobody could mend while in doubt. And it
missed the records of other operators. A revocation by the API alone is recorded nowhere outside the cluster, so nothing can bring
it back.

**Test.** `TestACallThatWaitsGetsNothingOnceItsKeyHasEnded`, `TestRevocationsOutlastARestoreOfAllDirectories`,
`TestARestoredClusterWithAProblemLetsItsKeysInAgain`, `TestAnotherOperatorsRevocationOfAKeyIsFound` and
`TestANodeThatIsOutOfTouchDeniesNoNewKey`.
