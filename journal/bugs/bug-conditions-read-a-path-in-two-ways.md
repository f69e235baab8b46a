# Conditions read a path in several ways

**Seen.** A delete that `refund.id exists` guarded took `{"refund": []}`. Beside a field named `l[0]`, `l[0] eq 2` held and
`l[0] in [2]` did not. Reading the code gave a third: with both forms of `a.b` equal to 1, `in [1]` held and `in [1, null]` did not.

**Cause.** Conditions borrowed the indexes' rule, by which a path that meets a list has the list as its value. The short form
of a comparison tried a field's plain name first. And a null among the choices put `or_else` round the path, which takes two values for none.

**Fix.** From data format 6 there is one reading. An index's `where` has its own code and keeps its meaning.
To refuse such records instead would have let one record fail a whole scan.

**Why the checker missed it.** It shared the indexes' rule too, and nothing drew a dotted path into a list, a short comparison or that `or_else`. All three are drawn now.
