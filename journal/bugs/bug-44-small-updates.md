# Bug 44: small updates overran the memory

**How it showed.** Updates of a few bytes, to large records whose indexes include the large field, took a node to three times its `--memory` (`small_updates_overrun_memory`).

**Cause.** A change batch ended only when the replica was saved, which goes by the bytes written to its space. A patch writes few, so a second of large entries became one value, one answer and one Raft entry.

**Fix.** A batch also ends at 32 KB. A larger change is stored in pieces, one for each mutation, and a fetch is cut only between changes. Such updates are now charged too (bug 17).

**Test.** `TestSmallUpdatesOfLargeEntriesMakeNoLargeBatch`.

**Cost.** The change log has keys for pieces, which is part of format 3.
