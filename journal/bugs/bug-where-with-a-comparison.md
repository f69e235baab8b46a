# A comparison in --where made an empty unique index

The test of a new user's steps found it.

**How it showed.** `status!=deleted` named the field `status!`.

**The cause.** The text was cut at its first `=`.

**The fix.** It shares the parser of conditions, and takes only equalities.

**The test** is `TestAWhereTakesOnlyEqualities`.

**The cost.** Odd names need JSON.
