# Python took a record for bytes

**Who found it.** The test of the clients and protocols.

**How it showed.** A record, key or match whose only field is `$bytes` came back as bytes.

**Cause.** Every map of a reply was judged alike.

**Fix.** Only those inside a document are special. A reply with bytes or sets is now walked in Python, at a cost that was not
measured.

**Test.** `test_only_a_map_inside_a_record_stands_for_bytes`, which failed without it.
