# Abandoned disks passed for having all that a rebuilt replica had given up

**How it showed.** By reading [the rule for damage beside an abandoned history](bug-mended-from-an-abandoned-history.md), and then at the first run of a directed test.
A replica gives up its state, as after a failed consistency check. Before its snapshot comes, both other machines are set back to disks of an abandoned history, whose logs are longer. The shard went on from those, and denied acknowledged writes.

**Cause.** A rebuild kept where the log had ended, but cleared the vector under which it was logged. So any log that was as long seemed to make up for it.

**Fix.** Only a replica that is stale clears that vector (`replica/rebuild.go`).

**Test.** `TestAnAbandonedLogDoesNotMakeUpForAStateThatWasGivenUp`.

**Cost.** A backup from before its machine's last reboot makes up for no rebuilt replica, as it makes up for no hole.
