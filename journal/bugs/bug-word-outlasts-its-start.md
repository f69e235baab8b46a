# `--accept-data-loss` accepted later losses too

**How it showed.** By reading, and then in a test: a lone node that had been started with the flag met new damage, went on without acknowledged writes, and said so only in its log.

**Cause.** The flag is for one start. But a node that finds damage replaces its process, with the same arguments, however long ago that start was.

**Fix.** A process that has replaced itself ignores the flag, and stops as any other would.

**Test.** `TestTheOperatorsConsentDoesNotOutlastARestartForDamage`.

**Cost.** A second start with the flag, if the first finds more damage.

**That was too narrow.** A flag that stayed in a unit or a settings file still accepted the loss of any later start. Now a node that stops for a loss draws a name for it, and keeps that in the file `LOSS`. The flag must give the name, and the start uses it up. This replaces the rule above.
A hash of the damage would need no file, but it does not stay the same: the first start salvages the engine, and the second finds other traces. So damage that comes between the stop and the consent is accepted with it. `TestALoneNodeGoesOnWithTheOperatorsConsent` now leaves the flag in place, and loses the log once more.
