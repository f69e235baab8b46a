# Six small faults at the edges: values, options and request ids

An independent test of the clients found the first, and gave the others as leads. Each test failed before its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A Go struct that was read and put back turned null into empty bytes, which then took a place in a unique index. | `record.Marshal` had no case for a nil `[]byte`. | It writes null, as `encoding/json` does. | `TestNullAndEmptyBytesStayApart` |
| Go wrote a time in the year 10000, which sorts wrongly and which it cannot read. | The year was not checked. | Years outside 0 to 9999 are refused. | `TestATimeIsWrittenOnlyIfItCanBeReadBack` |
| Go refused to read `1.0` into an integer, though that is the same number as `1`. | The spelling went to `encoding/json`. | A whole number that fits an `int64` is spelled plainly first. | `TestAnIntegerTakesAWholeNumberHoweverItIsSpelled` |
| Python's `rows` dropped a `filter` or `tokens` after the first page. | A generator was used up. | Both are copied first. | `test_pages.py` |
| The console showed `4.99999999999999999999` as 5, and `1e-324` as 0. | It kept no digits of a number that rounds to an integer. | The exception is gone. | `TestShowsTheClusterAndRunsAQuery` |
| By HTTP, a late try of `pause` could undo a `resume`. | They refused a `request_id`, as did `spread`. | They take one. | `TestAChangeOfSchemaHasTheSameLimitOnItsRequestIDAsAWrite` |

**Cost.** A program that meant empty bytes must now give `[]byte{}`.
