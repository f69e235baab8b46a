# Empty Python set takes no member

- **Found by:** A test as a new user.
- **Seen:** An empty set had the size 1, and took no member.
- **Cause:** It was taken for a map of one field.
- **Fix:** `size`, `add` and `discard` know the empty sets of Python and Go.
- **Test:** `TestAnEmptySetHasNoMembersAndTakesAny`.
- **Cost:** During an upgrade, older leaders still answer as before.
