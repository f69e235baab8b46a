# A give-up in a lost history outranked the restored cluster

**How it showed.** A node was given up, and then all were restored to before that. When one machine of the lost history started, all took its view, and a new table was gone. An outside attack found it.

**Cause.** An era that a give-up began outranked any branch that had no give-up.

**Fix.** It outranks only one that has begun no era. Anything else is a fork, and is counted.

**Tests.** `TestWhichHistoriesFork`.

**Cost.** If the last copy of the catalog has missed a power cut, nodes that were dark during the give-up now count as a fork when they return. Their stores are kept.
