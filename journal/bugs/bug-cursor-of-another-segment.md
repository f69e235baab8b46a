# A cursor overrode the segment that was asked for

**Found by** the test as a new user. Four consumers became two, kept their cursors, and got 113 of 200 changes.

**Cause.** `Begin` returned the cursor without a look at the segment.

**Fix.** If `segments` is given, a cursor of another span is `invalid`, by every protocol. `watch` always gives it.
Narrowing a wider cursor was rejected: the first consumer would overwrite the only cursor that the second needs.

**Test.** `TestACursorServesOnlyItsOwnSegment`.

**Cost.** `watch` needs its `--segment` and `--segments` in every run.
