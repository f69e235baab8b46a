# Puts that changed nothing expired a fresh iterator

**Who found it.** The test of the clients.

**How it showed.** With `keep_s` 4, about one iterator in five was refused as trimmed 0.2 s after it was given out, though it had
missed no record.

**Cause.** Such a put gives no record, but to drop its change raised the floor by which cursors are judged.

**Fix.** A stream's reads say that they ignore such changes, and a shard then judges them by the last real change that it has
dropped. A stream that began before format 5 is judged as before. A change of leader can still expire such an iterator, once its
timeline is forgotten.

**Test.** `TestAnIteratorOutlastsOnlyTheWritesThatChangedNothing`.
