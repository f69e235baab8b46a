# `--accept-data-loss` accepted later losses too

**How it showed.** By reading, and then in a test: a lone node that had been started with the flag met new damage, went on without acknowledged writes, and said so only in its log.

**Cause.** The flag is for one start. But a node that finds damage replaces its process, with the same arguments, however long ago that start was.

**Fix.** A process that has replaced itself ignores the flag, and stops as any other would.

**Test.** `TestTheOperatorsConsentDoesNotOutlastARestartForDamage`.

**Cost.** A second start with the flag, if the first finds more damage.
