# A start deleted tables by a MANIFEST record that was not durable

**Found by** a review of how the code uses Pebble.

**How it showed.** Only in a test of the engine. A process is killed before it syncs a compaction's record. The next start reads the record from the page cache, and deletes the compaction's inputs. After a power cut the MANIFEST names them again, and their spaces are lost.

**A first try did not show it.** Pebble writes a new MANIFEST before it deletes anything, provided that it finds a write-ahead log to replay. Ours is always empty, and nothing guards it. The test fails once that file is missing.

**Fix.** A start syncs both copies of the MANIFEST, and the directory, before Pebble sees them. The same review found that a failed `statfs` stopped the node as a background error. Pebble is now told that the figure is not to be had.

**Tests.** `TestAStartDeletesNoTableThatTheDurableManifestNames`, `TestAnEngineWorksThoughItsDiskDoesNotSayHowFullItIs`.

**Cost.** Three syncs at each start.
