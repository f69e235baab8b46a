# A key that only read a table used up its writers' tokens

**Who found it.** A reading of the code.

**How it showed.** A key that may write elsewhere checked an item under a guessed `ClientRequestToken`. The writer's own
transaction then got `IdempotentParameterMismatchException`.

**Cause.** A check leaves a result under its item and the token, as a write does.

**Fix.** The check of a caller who may not write to that table is kept under the token together with the transaction's digest.
Every caller looks there too, so a retry under another key finds it. Keys that may write to an item still share its tokens, as
those of one account do in DynamoDB.

**Test.** `TestTheGoSDK`, which had an expected failure.
