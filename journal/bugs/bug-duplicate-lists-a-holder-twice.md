# A list of duplicates could have a holder twice

**Who found it.** A reading of the code.

**How it showed.** A record that one reading had at two places of a value was listed twice, unless it was the first.

**Cause.** `group` compared each row only with the first of its value.

**Fix.** It compares with all.

**Test.** `TestARecordThatAReadingHasTwiceIsOneHolderOfItsValue`.
