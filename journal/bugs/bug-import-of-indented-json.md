# `import` wrote a nested object over the record that had its key

**How it showed.** Someone trying the product as a new user imported an indented array of orders. The line `{ "id": 1, "qty": 2 }`, an item of order 900, replaced order 1. The other lines were refused.

**Cause.** Each line was parsed by itself.

**Options.**

| | |
|---|---|
| Stop at the first bad line | Breaks the promise that a bad line costs only itself. A file that has lost its beginning can begin with a sound fragment. |
| Refuse indented lines | JSON can be spread over lines without indentation, and indented JSON Lines worked before. |
| A streaming parser that starts again at the next line | After one typing error it takes the next nested object for a record. |
| Cut the input into whole values by its brackets, and parse each | Chosen. It also imports what `jq .` prints. |

**The rule** (`bulk/nesting.go`). A line belongs to the value before it if an array is open, if that value ends in a colon or comma, or if the line begins with a comma or a closing bracket.
If only objects are open, an unindented `{` that follows no colon cannot be nested, so a line that was cut short costs only itself. A line with an odd number of quotes may have opened any `[` that it has.
Places to resume from lie between values, so they need no state.

**The price.** A line that is cut short inside an array takes the following lines with it, perhaps all of them: `{"a":[` and then `{"id":1}` is also how a truncated indented file looks. The message gives the line, and how many were left out.
A piece that is cut from the middle of a file, and ends with a sound nested object, can be the very bytes of a file of records. Nothing can tell those apart.

**Files as people save them.** We tried 50 variants of one sample. A byte order mark, UTF-16 (by `x/text`), CRLF, blank lines and indentation give the same records. Arrays, trailing commas, CR alone, comments, code fences and `NaN` are refused with their line.
Because of UTF-16 a resumed import skips lines, where it used to seek. That reads the file again, and will also suit compressed input. Another format is one more `source`.

**Tests.** `TestOnlyWholeValuesAreImported`, `TestAnImportOfIndentedUTF16ResumesBetweenRecords`, and `TestNoCutAndNoLostByteOrLineMakesARecordOfAFragment`, which harms a file at every byte.
