# A promoted standby refused to go on with `import --changes`

**Who found it.** An outside test of version 0.2.0, on real processes.

**How it showed.** The import said that the positions were not about the present table, though both were of one cut.

**Cause.** A label ties the positions to their table's id, and was copied as it was. It could also fit another table by chance.

**Fix.** A follower, and a restore of both tables at one moment, give the label the new id. Any other restore leaves it out.

**Cost.** A restore makes tables of positions after the others.

**Test.** `TestPositionsBelongOnlyToATableThatHasComeWithThem`.
