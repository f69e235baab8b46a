# Importing CSV, arrays, and other stores' exports

**The problem.** Existing data could not be loaded. A CSV file printed an error for each line and never named its format, `$date` was stored as a map, and of two lines with one email either might win.

**Libraries do the reading:** `encoding/csv`, `jsontext` for arrays, MongoDB's own driver for Extended JSON, and our DynamoDB front end's decoder.

**The kinds of CSV columns.**

| Option | |
|---|---|
| Each cell by itself | 10115 becomes a number and 01067 text, in one column. A query then finds only some of the rows. |
| All is text unless named | Never wrong, but an id of "7" is not found by a get of 7, and nothing tells the user why. |
| By a sample of rows | The first leading zero may be on line 50,000, after 49,999 were written. |
| **By the whole column, in a pass of its own** | Chosen. It also finds bad encodings and quotes before anything is written. Standard input must be copied to a file. |

What remains a guess: a file whose postcodes all lack a leading zero makes numbers of them. The guide says to name such columns.

**The first line wins.** Lines that share a key were already sent one after another. Now those that share a unique value are too, by union-find within a batch.
A refusal used to end its run for that round, which with 4,096 lines of one email would have meant as many rounds. It now does so only if the refused line's key comes again.
After a crash, a refusal and a repeated key together, the order can still differ.

**Arrays** are taken only from a file that ends in `.json`, or with `--format`. A file of lines that has lost its beginning can start with `[`, and its elements are no records.

**Files as people save them.** Of 72 variants of a CSV file, 31 gave the same records and 21 were refused with the line and the cause. Sixteen kept a changed value as typed.
Four differed silently: two with other columns, rightly; a date saved as a serial number, which nothing can tell; and a space after each separator, which is now dropped if the header has it too.
Of 42 variants of an array, none was misread. A header in another case than the key's field is refused, since field names are case-sensitive.

**Not done:** speed. An import still sends one write for each record.
