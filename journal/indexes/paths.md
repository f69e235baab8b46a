# A path names a value however its record nests it

**The problem.** A unique index on `profile.email` was accepted, looked for a top-level field of that name, and so enforced nothing. A filter on it
matched nothing, and an update that removed it changed nothing. All three answered with success.

Field names may hold dots, and flat names such as `http.status` are common in logs. So the question is what `a.b` means.

| Option | What becomes of the form that the user did not think of |
|---|---|
| Refuse dots in definitions. | Nothing is silent, but indexes on flat names stop working, and nested fields stay out of reach. |
| A dot always enters a map, and `a\.b` is the flat name. | An index on `http.status` is silently empty: the same bug, for other people. |
| The flat name if the record has it, and else the nested one. | A record with both hides one value from a unique index. |
| **Both forms are one path, and a record with both is unindexable.** | Chosen. No record is overlooked, and there is no escape to learn. |

A path stops at a list and takes it whole. Calling it absent would have let a unique index on `emails.address` enforce nothing, again.
A filter cannot refuse a record, so it must hold for every value at its path. An update that names a path into an existing map or list is refused
until updates can follow paths. The price of the choice: nobody can index `a.b` flat and nested as two different things. A front end for a protocol that
tells them apart will need names as lists of steps, which `internal/meta/schema/path.go` is the one place to add.

An index with no dot in its definition takes the old way through `Entry`, after one more test of a flag.

**Other definitions that did not do what they said,** and are now refused: `sort` on a unique index, which ordered nothing and exempted from the
rule every record that lacked the field; and a `where` that wants null in a field that every entry needs.
