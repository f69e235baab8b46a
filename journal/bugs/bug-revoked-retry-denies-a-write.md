# A DynamoDB write that had been made got a 400 if its key was revoked before the retry

**Who found it.** A tester, by reading. The guide admitted it, though it also says that only a 500 or a 503 leaves a write in doubt.

**How it showed.** A write's second try got `UnrecognizedClientException`, whatever had become of the first. An application that took a new key and sent it again would count twice.

**Cause.** A refusal of the caller was final even for a retry. Our own clients make that `outcome_unknown`, but an SDK cannot.

**Fix.** A write's retry whose key is unknown, revoked or expired gets a 500, with the reason. A first try still gets the 400, and SDKs do not repeat that.

**Cost.** A call that was being retried at the revocation uses up its tries. Anybody can get that 500 by claiming to retry.

**Test.** The case "a revoked key" of `TestTheGoSDK`, which failed without it.
