# `roll` took a majority down, and said "Done"

**Who found it.** An outside test of 0.2.0.

**How it showed.** With a line that returns once a reboot is ordered, two of three nodes were down together, and no write succeeded for 8 to 10 s.

**Cause.** A node counted as back if it was up 4 s after its line had returned. Nothing looked whether it had stopped.

**Fix.** The status has each node's run, and a step ends only once that has changed. The 4 s by which the shards' reports trail now follow that.
A catalog leader of 0.2.0 tells no runs. Then a node counts as restarted once it is seen down, or with another format or incarnation, or after a minute.
To stop there instead would have failed every quick restart of a cluster that is not yet upgraded.

**Cost.** Beside such a leader a step can take a minute, and a stop that comes later than that is still missed.

**Test.** `TestARollGoesZoneByZoneAndStopsBeforeItWouldStallAShard` now has a line that restarts nothing, which passed for a roll before.
