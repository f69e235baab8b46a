# An attempt to break the refusals

The rules for [long absences](../recovery/long-absence.md) and [copied directories](../recovery/copied-directories.md), and the smaller fixes beside them, were read and tried in a check that was independent of their writing.
The trials ran unchanged programs of commit 0a7fbc32, as real processes on ext4, by HTTP and the command. Three nodes took about ten writes a second, and each acknowledged record was read back.
A power cut was a kill and the loss of the marker, so unsynced writes survived. Each trial ran once unless a count is given.

## A pause of the watching node passed for silence

**The problem.** A give-up watched for 12.5 s by the clock, whether or not any probe went out. We killed two nodes, began to give them up, paused the third for 11 s, and started the two again.

At first the command was refused, five times of five. That was luck: the Go client hangs up on a paused node, and asks again. So we paused the command too, as when both run on one virtual machine.
Then the serving pair was given up in three runs of three. In two of them, two acknowledged records were gone.

| Option | Verdict |
|---|---|
| Look once more after the watch | It costs a second, and misses nodes that ran during the pause and have just stopped again. |
| Count probes instead of time | It misses those too. |
| **Begin again after a gap between probes** | Chosen. The probes now also go on through the last checks, which can take seconds. |

A gap of up to 2 s is allowed, so that a busy machine can still give nodes up. A process that lives for just over a second inside such a gap is not seen.
Nor is a pause in the instant between the last check and the sending of the word. That is like giving up nodes behind a cut.

With the fix the command was refused three times of three, and nothing was lost. The test is `TestAPauseOfTheWatchingNodeIsNoSilenceOfTheOthers`.

## Copies that become the cluster

The documents counted all of these as out of reach. A case is that only if the nodes cannot tell it from one in which they must serve, and waiting does not help. Nobody ran `adopt`.

| What the nodes were started on | Records denied | Verdict |
|---|---|---|
| The directories that a move had left behind | 24 of 51 | A limit. They are the very files that the nodes stopped with. The guide's list lacked it. |
| Backups that were taken under the last release | 96 of 108 | A limit. They look like a cluster that is upgraded while it is off, which must open in place. |
| Copies on a file system without birth times or lasting inodes | Not tried | A limit. The node warns of it. |
| Backups from 1.5 s before a crash, put back by `cp -a` | 18 of 43 | A bug, [since fixed](../recovery/copied-directories.md#a-backup-of-the-last-seconds). |
| Copies without `log/birthmark` | 68 of 80 | A bug, [since fixed](../recovery/copied-directories.md#a-birthmark-that-is-lost). At data format 4 such a store counts as a copy, though one damaged file and a power cut then need an operator. |
| One copy and one snapshot, beside a live catalog | In the simulation the shard went on | A bug, [since fixed](../recovery/copied-directories.md#a-copy-beside-a-snapshot). |

`TestEveryCopyOfFilesIsNoticed` and `TestACopyAndASnapshotWaitBesideAThirdThatReboots` were expected to fail, and now hold the fixes.

The limit on revocations also covers API keys, and stops of under ten seconds. That stands: keys must work while the catalog is down, the node sees the same in both cases, and the revocation fails and names it.

## Stalls

Each of these is a known issue, and `status` named the node and the command.

- Two nodes were paused for 11.5 s beside a dead one, or beside one whose new disk was waiting for its name. That had no expected failure, and is now a case of `TestAConnectedMajorityDoesNotWait`.
- After a power cut, a pair and a lone survivor each waited again for nodes that had been given up.

## What held

- Pauses and stops of 11 s, and power cuts, of all nodes: with TLS, after a drain, and at each step of an upgrade from 07279f2b. Service was back within 0.5 s, or 3.1 s after a power cut. Pauses and stops also held after a give-up.
- A `dev` folder of the last release was upgraded, resumed after 11 s, and renamed. Its copy was refused until it was adopted.
- Six moves of a directory, each gated on `status --check`, with a power cut after each three. Every copy was the node's own by the time that the check passed.
- Six copies that were torn file by file, while tables were created, caught up. `extract` ended well on each, but we did not compare its output.
- A node that was given up while paused refused a revoked key and an admin's certificate when it woke, restarted or rebooted. `status` worked with `ca.key`.
- Twelve pairs of composed and decomposed text, in Latin, Greek, Hangul and kana, were duplicates, and either spelling found the record.
- By HTTP, no `if_version` of null, 0, false, -1, a text, a list or a map wrote anything. Version 0 still means absent, so in Go a put under an index row's missing version would bring back a deleted record (read, not tried).
- `import` put no fragment of five sound JSON files, nor of three malformed ones. It did from three other malformed ones, and failed: an unindented object on a line of its own, inside a string with raw line ends, inside a CSV field, and between two comments.
  Those look the same as a sound record between two bad lines, which must be put.

## Unexplained, and not tried

Once, a node that was woken from a pause of over a minute answered no call until it was restarted. Its log was not kept. In 17 more such wakings, five by the same script, each node answered.

I/O errors and retired names were only read. Tokens of lost tables, the Python client and five replicas were not tried.
