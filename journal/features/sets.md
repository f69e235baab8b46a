# Sets, and names with dots

**The problem.** The data operations were first built with a new kind of value, the set, which JSON spelled `{"$set": [1, 2]}`. But commit 07279f2b had been released meanwhile,
and stores that very text as a map. In a trial merge, a backup that held such a map could not be restored. A put of `{"$set": [3, 1, 1]}` would have come back changed, and `{"$set": []}` been refused.

Only the last option below was built. The others were rejected by reasoning, so there are no numbers.

| Option | |
|---|---|
| A new kind, with an escape for the maps that look like it | An old program's put changes its meaning, and its get returns the escape. |
| A new kind, spelled in a way that the last release refuses | The only such spelling is a map whose one field is `$bytes`, so a set would be `{"$bytes": {"set": …}}`. An old Go client could not decode a record that has one. |
| A new kind, and a header that chooses the dialect | Export and import need the dialect too, and an old program that reads and writes a record turns its sets into maps. |
| **No new kind: the map is the set** | Put, get, export, import and backup need no code for it. Old clients read sets. Only operations that are new anyway look at the shape. |

**What it costs.** A put does not sort a set or refuse an empty one, so each operation on a set first sorts it. A set takes two levels of nesting.
Python cannot return a `set`, since an old program expects its `dict`. DynamoDB's protocol must refuse a map of that shape, because it would come back as `SS`.

**What we got wrong.** At first `add` to `p.count` put a second field into a set `p`, and so made it a map. The test that compares the store with the checker found it at its 141st seed.
And `add` to an absent field stored its operand unsorted, since the parser had always done the sorting.

## Names with dots

The last release takes `"set": {"a.b": 1}` for a top-level field, and refuses it only if the record lacks that field and has a map or a list `a`. The new code made the map `a`.
Now just the refused case is a path, so every update that succeeded means the same. The new parts of an update, such as `add` and `compute`, take full paths.
The price is that `set` of `lines[0]` makes a field of that name, as it always has. `remove` takes a list of steps for an item of a list.

**One meaning did change.** A filter on `a[0]` reads the list `a` if the record has no field of that name. The last release found nothing there.
The alternative was that `eq` and `exists` disagree about one path. During an upgrade, such a filter is answered by the rule of whichever release leads the index shard.

## Fingerprints

The catalog's fingerprint of a change had come to leave out the time of its request id, for DynamoDB's retries. A drop that was retried across the upgrade would have counted as another change under the same id.
We found that by reading. The time is now left out only of a request that says that it is `stamped`.
