# The TypeScript client sent something else than it was given

**Found** by an outside test of 0.2.0.

| Seen | Cause | Fix |
|---|---|---|
| A loop that reused its `match` got the last customer's record from every `lookup`, `query` and `totals`. | They awaited the session's token first. Later pages, a transaction's id and the array of `load` were read late too. | Every call encodes its arguments before it returns. `rows`, `scan` and `watch` are plain functions that return a generator. |
| An instance with `#private` fields and getters, or an object that inherits its fields, was stored as `{}`. | `encode` took any object for its own fields. | Such a value is a `TypeError`. So are such options, which lost an inherited `if_version`. |
| A `Date` of another realm had another width, and a `Buffer` became a map. | `instanceof` | `node:util/types` |
| 1e21 came back as a `Decimal`, and `timeoutMs: Infinity` made writes throw. | Two bounds, one needless and one missing | Both are as the README says. Python had the second too. |

To refuse every instance of a class was simpler, but breaks the many programs whose classes have only public fields.

**Cost.** A class with a getter needs a `toJSON`, even if the getter is only derived. `load` holds the text of a whole array.
A `#private` field beside public ones, without a getter, cannot be seen and is still left out.

**Tests.** `clients/typescript/tests/arguments.test.ts`, which tries each call.

**The fix's own bug.** A review found that the encoded copy of `null` is an object, and so true. `request_id: null` then sent a write without an id, and `cursor: null` dropped `after`. A null now stays itself.
