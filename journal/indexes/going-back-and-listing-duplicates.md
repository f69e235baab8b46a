# Cursors that go back, and listing every duplicate

Neither choice was measured: both are off the main path, and a first page makes no second cursor.

## Going back

A page could only lead to the next one, so a "previous" link needed the application to keep a stack of cursors.

| Option | Verdict |
|---|---|
| Accept a cursor with the opposite `order` | That is refused today, and catches real mistakes. The rows would come reversed, and the cursor is at the wrong end of its page. |
| A second cursor at the page's first row | A page whose rows have all gone would have none, and so no way back. |
| A cursor names a gap and a side (chosen) | A page's `previous_cursor` is the gap at which it began, so an empty page has one too. The shard reads in the other direction and reverses the rows. |

The checker holds a page that goes back to the promises of its mirror image. It does not know where such a walk begins, so `TestCursorsGoBothWays` checks the edges.

## Duplicates

A failed unique build listed 20 values. With thousands, a user mended 20 for each build, and never knew how many were left.

Each index shard now walks on after its list is full, and counts. It does not confirm those values at their base shards, which would take a round trip each, so under writes the
count may include a value that was just changing hands. The catalog waits for every shard's count.

| A way to list them all | Verdict |
|---|---|
| In the catalog | Every node and client keeps a copy of that. |
| Keep the failed build's shards | They would take their disk until somebody noticed, and would not follow the mending. |
| Scan the table in the client, with a set of values | Its memory grows with the table, and each client would need the rules for case and numbers. |
| Scan an index that is not unique, and keep the neighbours that share a value (chosen) | It needs no state, follows the mending, and works by every protocol. It costs a second build, which the clients make and drop. |

The first try of `ledgerline index duplicates … | head` left its index behind, since the broken pipe killed the command. It now ignores that signal.
