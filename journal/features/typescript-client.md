# The TypeScript client

**The problem.** A trial user wrote a storefront in TypeScript, and had to write retries, request ids and sessions by hand. `JSON.parse` rounded large ids without a word.
With `openapi-typescript`'s defaults the README's own put did not compile.

**It follows the Python client call by call,** since many bugs have been mended in that one's retries and batches, and the two can then be read side by side.

| Choice | Why |
|---|---|
| Options and results keep the API's names, such as `if_version` | There is no table of renamings to fall behind, and an option that is misspelled reaches the node, which refuses it. |
| Long numbers are marked as text before `JSON.parse` | Node.js 20 does not show a number's digits to a reviver. A parser from a library would run in JavaScript for every reply, and this pass runs only for a reply that may have such a number. |
| A number is a `number` whenever that keeps its value | Always a `Decimal` would make `total + 1` wrong for everybody, to be right for few. Versions are always `bigint`, so that they compare alike. |
| `undefined` in a record is an error | To drop it from a `where` or a condition would widen that silently. |
| `node:http`, and not `fetch` | Only it tells whether a request may have left, and shows a connection's certificate before the API key is sent. |
| A body is encoded when the call is made | A caller that changes its object while it waits would otherwise send two writes under one id. |

The generated types had a second fault: a condition that is a list of conditions gave a type that refers to itself, which does not compile. The schema now spells one level out.

**Cost,** one run on a busy machine with 32 calls at a time, as the client's CPU: a get 256 µs, a put 284, a page of 50 rows 317, and a loaded record 31. A get of 360 KB of quotes took 14 ms.
A session's page took 610 µs at first, since it spelled its token of 64 shards each time. It now keeps the last, and takes 305. A load reached only 4,300 records a second there, one batch at a time, and we did not time it on a quiet machine.
