# One odd line let a quote swallow 500 rows, and CR CR LF left a CR in each email

**Who found it.** The test of the operator's tools.

**How it showed.** Both imports ended with exit code 0. Under a header with spaces after its commas, cells also lost leading tabs
and no-break spaces.

**Cause.** A cell counted as swallowing rows only if every one of its lines looked like a row. The header was never looked at, and
a short row counted as proof of quoting. Go's CSV parser drops one CR, and trims every kind of white space.

**Fix.** It is enough that three quarters of the lines look like rows.
At first twenty such lines were enough too, which refused long prose. A file with fewer has only one sound reading.
The other two files are refused, with their cause.

**Test.** New rows of `TestCSVWithTwoReadingsIsRefusedUntilOneIsNamed`.

Of 61 variants of one small file, none was misread. One with quotes and lines that end in CR alone got a misleading message, which now names that cause.
