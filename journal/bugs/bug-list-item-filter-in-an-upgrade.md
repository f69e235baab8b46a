# A filter had two answers during an upgrade

The test of what the documents admit found it.

**How it showed.** `tags[0]` matched only at new leaders.

**The cause.** They entered lists at any format.

**The fix.** At data format 3 they keep the old meaning.

**The test** [went with format 3](../storage/dropping-format-3.md).

**The cost.** None.
