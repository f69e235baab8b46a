# Results never expired while leaders changed more than once a minute

**Who found it.** A reading of the code.

**How it showed.** The results that are kept for retries grew without end.

**Cause.** Each leader began the wait for the next minute anew.

**Fix.** A replica remembers since when it has waited, across its terms, for as long as no minute has been logged. No minute gets
shorter. A process that restarts still begins anew.

**Test.** `TestResultsExpireOnTimeHoweverOftenLeadersChange`.
