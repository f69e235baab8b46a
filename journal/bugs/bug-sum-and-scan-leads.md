# Two answers that an index's definition changed in silence

**Found by** an outside test of 0.2.0, which saw each once.

**A sum of `n.x` through an index with `plain_names` was 0,** where another index gave 30. The index read every summed path as an exact name, though its rule is about its own fields. It now does so only for those.
`TestASumOfAFieldThatAPlainIndexLacksFollowsItsPath` failed without that.

**A scan's cursor outlived its index's re-creation with another `include`,** so the rows changed shape in the middle of the scan. The cursor named only what gives the rows their places. From format 7 it names their shape too.
Older cursors are taken as before. `TestAScansCursorEndsWithItsRowsShape` failed without that.

Neither fix costs anything.
