# Records stay bytes, and keys have one encoding for all numbers

**The problem.** A write is checked, keyed and turned into index entries, before and after, and every page carries
fifty records. Decoding each into a tree of messages would put most of that cost into the allocator.

**Records.** We keep the serialized protobuf and walk it in place. On an order of 8 fields (`go test -bench . ./internal/meta/schema`,
three runs on a Xeon that other work was sharing):

| | Time | Allocations |
|---|---|---|
| Only decoding into messages, with vtprotobuf's unsafe decoder | 2.3 to 2.6 µs | 41 (1,744 bytes) |
| Checking a whole put and encoding its key | 0.6 µs | 1 |
| Making an index entry, with its fields | 0.6 to 0.7 µs | 1 |
| Applying an update | 0.7 µs | 2 |

The profile of these is flat, led by the field walker at 15%, so we stopped there. A format of our own with a table of
offsets was not tried: clients in other languages could no longer use their protobuf library.

The price is that protobuf lets one message be written in many ways, such as a value given twice or a padded varint. A
library takes the last value where our walker would take the first, so a record could be indexed under one email and
read back with another. `record.Check` therefore accepts only the plain encoding. `FuzzDoc` holds that whatever it
accepts reads the same to us and to the protobuf library, and that it accepts what the library writes.

**Keys.** `1`, `1.0` and `1e0` must be one key and sort among decimals of 38 digits, so integers cannot have a binary
encoding of their own. Every number is an exponent and base-100 digits, as in SQLite 4. An integer reaches that form by
division, without being spelled out, and a timestamp in microseconds takes at most 9 bytes. Property tests compare the
order with `math/big`.

**Bytes in JSON** are `{"$bytes": "base64"}`. Plain base64 would come back as text, and so be another key. To keep the round
trip exact, a nested map with that one field is refused over gRPC as well.

**Case-insensitive values** use simple case folding. Lowering the upper case was rejected, since it turns the dotless ı into i
and so makes two people's addresses one. The folding comes from Go's Unicode tables and decides placement, so a test
fails when a new Go changes their version.

**Go structs** are converted by way of JSON, so tags and custom marshalers work as usual and we have no reflection code of
our own. Its cost was not measured. A caller in a hot loop can build a `record.Doc` directly.
