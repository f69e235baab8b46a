# Upgrades, guides and outside runs at data format 5

**The problem.** After several hundred fixes, nobody had run the last release's programs against an upgraded cluster, pasted all the guides
into one cluster, or given test/outside new seeds. All runs had four CPUs of a busy machine, and most shared those with other runs.

## Upgrades

Three nodes of the old release were loaded with 130,000 records. That release's `bench steady`, at 500 a second, and its shop ran while
each node in turn got the new program. Afterwards came an audit, every visitor's login with its old cookies, and the shop, the 47 tests of
the Python client and the 9 of boto3 as `dd52f38e` has them. From `dd52f38e`, a backup by the old program was also continued by the new one,
restored into another cluster, and its orders compared.

| To | From | Result |
|---|---|---|
| `c3fd6cb3` | `dd52f38e` | **Stopped** after the upgrade: our script read the format under a wrong name. |
| `0b29cb88` | `dd52f38e` | **4 of the shop's 397 visits failed,** after the upgrade. The two that we read were `overloaded`, and among the last five, so about the time of the benchmark's audit. Two builds and an outside run had the same CPUs. **Two of boto3's tests failed,** since the benchmark's tables had their names. The rest held. |
| `0b29cb88` | `07279f2b` | **Two of boto3's tests failed** again. The rest held, with 603 visits. |
| `de6c83ff` | both | Held, with 304 and 440 visits, alone on their CPUs, and with those two tables dropped first. |

We also ran the Go tests of `dd52f38e` for its shop, its client and DynamoDB's SDK on new nodes of `8e194dad`. **One failed:** the cursor of
a feed that was switched off gets 410, where it got 400. The guide of 0.1.0 already said 410, and the changelog now has the step.
No exported declaration of `client` or `record` has gone or changed, and no line of the protocol.

`./test.sh` already had both fixtures: `TestADirectoryOfTheLastReleaseOpensInPlace` opens a directory of each release, and `TestDoubts` restores a backup by 0.1.0.

## test/outside

A run took 3.5 to 9 minutes.

| Commit | Seed | Calls | Result |
|---|---|--:|---|
| `c3fd6cb3` | 5100 | 216,383 | held |
| `c3fd6cb3` | 5101, from `dd52f38e` | 213,125 | held |
| `c3fd6cb3` | 5102, `--losses` | 125,849 | held |
| `c3fd6cb3` | 5103 | 132,327 | held |
| `c3fd6cb3` | 5104 | 69,199 | held |
| `c3fd6cb3` | 5105, `--losses` | 86,530 | **broke `serves`** |
| `8e194dad` | the same | 80,927 | **broke `serves`** |
| `8e194dad` | the same, with `awaitActive` | 98,709 | held |
| `8e194dad` | 5106, five nodes, only deaths in outages and dark machines, 70 s | 25,990 | held |
| `dd52f38e` | the same, to see the check fail | 34,247 | **broke** `waits`, `global` and `order` |
| `8e194dad` | 5109, from `07279f2b` | 101,775 | held |
| `8e194dad` | 932, and 951 for 100 s, which had failed before 0.1.0 | 45,427 and 60,816 | held |
| `24e458c5` | 5110 | 69,595 | held |
| `24e458c5` | 5111, `--losses` | 294,465 | held |
| `24e458c5` | 5112 | 190,914 | held |
| `24e458c5` | 5113, from `dd52f38e` | 48,736 | held |

### Seed 5105

Two of five nodes were paused and given up. With this seed `--away-after` is 10 s, so the catalog retired them a second before they woke.
Later one node died during another's planned reboot, and every shard waited for it. No write was lost, and no answer was wrong.

A node that is drained or given up is no witness. So this was a cluster of three, for which the guides describe that wait, while the
check counted five. At `dd52f38e` such nodes came back by themselves, so **this is one more cost of retiring them.**
We did not make them witnesses: a drained node is about to be switched off, and a silent witness makes a mere restart wait.

The check now does what `status` says, gives them empty disks, and demands the same service. Our first try failed in the same way, since it
only waited for `status --check`. That passes while a drained node is silent, and the empty nodes had yet to take their names.
The guides now say that the four nodes must be active. In the run that held, the whole fault took 32 s until the probe was served. We did not trace that time.

## The guides

| Checked | Found |
|---|---|
| The README's demo, in a fresh clone | It works. |
| The examples of eight guides, the README and the Python client's, on one cluster | By reading, five guides defined `accounts` or `orders` in ways that exclude each other. They now have tables of their own, or the same definition, and ran. The restore of all tables was rightly refused there. `TestTheCommandsInTheDocumentsWork` now uses one cluster. |
| The links in the archive and the Debian package | Both lacked the journal and the protocol, and the package all but `docs/*.md`. `deploy/manual` now makes their tree, and `TestEveryLinkInThePackagedGuidesResolves` holds it. We built both for amd64, and listed their files. |
| The guides against the fixes and `--help` | They still told of tie-breaks, of unique rebuilds that wait for duplicates, of malformed lines that cost only themselves, and of an `init` that is safe to repeat. Three flags did not give their defaults. |
| The repository's files | An execution trace had been committed under the name `-v`. |

The examples that need systemd, Docker, Kubernetes, a bucket or several machines were not run.
