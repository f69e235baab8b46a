# Three more dumps were misread in silence

**Found** by a review of [the first fix](bug-dumps-were-misread.md), and by an outside test with MySQL.

| Seen | Now |
|---|---|
| With at least as many rows of ordinary backslashes as of escapes, the escapes stayed in the text. | One row that could be escaped asks for `--escapes` or `--escapes=false`, as the guide had said. The counting is gone. |
| If every row's last value ended in CR, the CRs were cut off. | It is refused, unless a row of names, a null or a closing quote shows that CR LF ends the lines, or the column has only numbers. |
| `INTO OUTFILE` with commas and no `ENCLOSED BY` lost the quotes of a value that was in quotes. | A column that has values with and without quotes asks for `--quotes`. |

**Cost.** A CSV file of Windows paths needs `--escapes=false` if one of them, such as `C:\new`, could be escaped.

**Still open.** Each CSV file is typed alone, and an offline table cannot be read, so two files can give a column two kinds. To ask for `--type` for every column of numbers would break most offline imports.

**Test.** `TestWhatADumpMayHaveWrittenIsNotGuessedAt`.

207 variants of four samples, as editors and spreadsheets save them, showed no other misreading. Prices such as `$19.90` in all rows become text, and dates stay as they are written, as the guide says.
