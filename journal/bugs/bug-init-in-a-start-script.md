# A start script began a second cluster while its volumes were missing

**How it showed.** Three machines rebooted without their data volumes, and a script ran `init` before each start. An empty cluster came up at the old addresses, and gave a taken email out again.

**Cause.** We had argued that an emptied founder cannot be told from a new one. That holds only if nothing of the machine survives. `init --if-new` even invited such scripts.

**Fix.** A node notes its directory's path and cluster in the machine's state directory. No cluster begins while any founder remembers one, unless `init --replace` names it. A script was written before that id was drawn, so it cannot name it, and an id that is left in a script does not name the next cluster. `--if-new` is deleted.
The founders enforce this, since `init` under `sudo` or in another container may see other notes. The command checks too, only to refuse at once. The systemd unit, the image and both manifests now keep the notes apart from the data.

| Option | Verdict |
|---|---|
| Only delete `--if-new` | `init \|\| true` does the same. |
| Refuse if the machine remembers any cluster | Tests and developers begin one cluster after another, in new directories. |
| A plain `--force` | It would stay in the script. |
| Refuse if the CA is over a week old, unless the order has today's date | Not built. A company's CA is always old, and a script can call `date`. |

**What is left.** Founders that have all lost their notes too. `dev`, `demo` and `bench` start every node themselves, and ignore the notes.

**Tests.** `TestInitMustNameEveryClusterThatAFounderRemembers` and `TestAClusterBeginsOncePerInit`. Six tests that run `init` on an emptied directory now pass `--replace`, so that they still reach the other rules. The Compose file's `init` must now fail on a directory in use.
