# Many API keys stopped a standby, and a rate that was set there lapsed

**Who found it.** An outside test of version 0.2.0, on real processes.

**How it showed.** With 130 keys of 20 grants, the standby got no more writes or revocations, and `promote` failed. A rate that was set on the standby went with the next list of keys.

**Cause.** All keys went in one request, which passed the limit on fields. Each list overwrote the rates, but kept the old rights of a key that was made again with the same secret.

**Fix.** Only changed keys are sent, in parts. Each part lists the hashes that stay, so the first makes every revocation and frees its name. A standby refuses a rate for such a key, and a key with other rights is replaced. Keys are also followed while a table is restored, which used to hold revocations up for as long.

**Cost.** A standby may hold 12,288 keys.

**Test.** `TestAStandbyTakesManyKeysWithTheirRightsAndRates`, `TestARevocationReachesAStandbyThatIsRestoringATable`.
