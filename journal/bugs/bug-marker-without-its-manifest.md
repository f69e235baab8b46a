# A power cut during a start could cost a node its whole engine

**How it showed.** `TestASalvageNeedsLittleRoomAndSurvivesACrashAtEveryStep` failed about one time in ten, with no space left.

**Cause.** At each start Pebble makes a new MANIFEST and a marker that names it, and syncs the directory once for both. A file system that kept only the marker left an engine that could not be opened, and was set aside.

**Fix.** The directory is synced as soon as a MANIFEST and its copy are made.

**Test.** `TestAMarkerNeverOutlivesTheManifestThatItNames`.

**Cost.** One sync for each new MANIFEST.
