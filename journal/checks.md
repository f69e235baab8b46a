# The long runs

What was run against [the promises](../docs/promises.md), on which commit, and how it went. Each entry speaks of the code of its day. "Pledges" and "witnesses" were
earlier forms of [the restart rule](restart-rule.md), and there are now far more planted bugs.

## The check of `067629a`

Made on `067629a` by someone who had not written the features, after listing the promises afresh. **No run gave a wrong answer or lost a write,
and every cluster healed by itself.** Two tests failed for reasons of their own, given below.

| What ran | Calls | Faults | Result |
|---|--:|--:|---|
| 12 machines in three zones, 420 s, seed 12301 | 533,286 | 15 | passed |
| Chaos, 26 runs (8 with 300 shards), 78 minutes: 22 new seeds from 12001 to 12114, and 2108, 4107, 9112 and 9523 | 2,967,282 | 1,128 | passed |
| 102,000 schedules from seed 12,000,001, with 65,948 old disks | 77 million | 1,579,059 | one **failed**, by the test's error |
| The 38 planted bugs; `model/check` | | | All were caught. 17 models hold, and all 62 with a rule removed break. |
| The Go tests that this page names, without the race detector | | | passed, but for one that **failed** to get a port |

The twelve machines went through power loss (one, two zones, all), partitions (a zone, one way, the clients from two machines, one machine from two others, a zone that
healed in steps), packet loss, a slow disk, clocks that jumped by an hour, a frozen zone, an old disk, an emptied disk and a replaced machine.

**The schedule,** 12,054,758, demanded an answer to every call while one link was cut. Its change log held 4 KiB, an index fell off it between two fetches, and queries
got `index_not_ready` during the rebuild, as promised. The test now allows that one error, with that log only. That is looser, and was reviewed by someone who had not made the change. Its 34,000 schedules were then run again, and passed.

**The port.** `TestAMajorityThatForgotDeniesNothing` failed 3 times in 53, on machines that give outgoing connections ports from 16384 up, where local clusters draw theirs up to 29998.
Twice a node could not listen; the third message was not kept. With ports below 16384 it passed 17 times of 17, and on a machine with the usual range 60 times of 60. Linux starts at 32768 by default.

**What this does not show.** A seed fixes the order of faults but not all their targets, so 9523 need not meet its old disk again; the three scripted tests of old copies do.
The hole that `model/moves.pml` found is held by that model alone. Just before this check, a simulation that loses several disks in turn found
[two ways to lose acknowledged writes](bugs.md#found-by-the-simulation) that every earlier check had missed. Both are fixed.

## The tally

The earlier `ledgerline chaos` runs on one machine, failed ones included, but not the short ones in the tests or those made to try a feature out. Nearly all
took 3 minutes, on a machine busy with other work. The small runs have 3 to 5 nodes and 6 to 30 base shards, and some of them draw
from fewer kinds of fault. A failpoint counts as a fault when it is armed, though not every one is reached; they are about a sixth.

| Commit | Seeds | Runs (with 300 shards) | Minutes | Calls | Faults | Result |
|---|---|---|---|---|---|---|
| `ed306ad` | 9112, and new ones from 9518 to 9823 | 12 (4) | 36 | 1,353,613 | 594 | passed |
| `ed306ad` | 9523 | 1 (0) | 3 | 74,879 | 46 | **failed**: no wrong answer, but a very old disk never rejoined; since fixed |
| `401eaaa` | 2108, 4107, and 20 from 9001 to 9401 | 22 (8) | 65 | 2,325,797 | 1,071 | passed; one with the race detector |
| `401eaaa` | 9112 | 1 (0) | 3 | 71,748 | 47 | **failed**: no wrong answer, but three shards waited for a disk that had been emptied; since fixed |
| `f727c76` | 6007 | 1 (1) | 3 | 147,409 | 48 | passed |
| `71ee0b2` to `e435359` | 2108, 4107, 6001–6017 but 6007 | 18 (6) | 54 | 1,832,625 | 882 | passed; the first with pledges |
| `39569ab` | 6007 | 1 (1) | 3 | 92,945 | 45 | **failed**: no wrong answer, but a build took over 3 minutes; since fixed |
| `d63d902` | 2108, 4107, 5001, 5002, 5101, 5102 | 6 (2) | 18 | 492,778 | 317 | passed |
| `b750681` | 4001–4008, 4100–4111, but the four below | 16 (5) | 48 | 872,564 | 794 | passed |
| `b750681` | 4107 | 1 (0) | 3 | 69,443 | 43 | **failed**: no wrong answer, but a cut-off witness again let an old disk in, and an index shard lost committed entries and did not heal |
| `b750681` | 4001, 4003, 4007 | 3 (3) | 9 | 108,739 | 138 | **failed**: no wrong answer, and the audit passed, but a build took over 3 minutes, and ended only once the faults had. 20 runs shared 32 cores |
| `adbb722` | 2108, 3001–3008, 3101–3111 | 20 (8) | 60 | 1,407,902 | 1,060 | passed |
| `58f8504` | 2001–2010, 2101–2110 but 2108 | 19 (10) | 57 | 1,312,497 | 1,001 | passed |
| `58f8504` | 2108 | 1 (0) | 3 | 71,805 | 45 | **failed**: writes lost to an old disk that a cut-off witness vouched for; since fixed |
| `3be44ac` | 1001–1003, 1008–1010, 1015–1017, 1101–1103 | 12 (9) | 36 | 1,086,282 | 591 | passed |
| ten earlier ones | from 101 to 400 | 36 (15) | 104 | 3,920,654 | 1,880 | passed; one with the race detector |
| earlier | 102, 103, 105, 106, 202, 205, 211, 214 | 8 (7) | 19 | 755,933 | 347 | **failed**: four on a retry refused at the door, and one on a unique rebuild, both since fixed; that one and the last three answered too little, with [a change log of a few KiB](checker.md) |

Two of these runs lost committed data through a rule that pledges have since [replaced](restart-rule.md).
[journal/bugs.md](bugs.md) describes each bug, and names the test that holds it.

**The simulation** ran 150,000 schedules on pledges, each with one lost disk at most. None broke one of the six promises. Three did not settle, each
for another reason, since fixed. In 22 a write waited too long for a dead index shard: that showed one bug, and then an error in the test. Another 142,000 at `401eaaa` and `ed306ad` showed only one more such error.

**On 12 real machines** the checker found no violation in 732,742 calls (935e01b, seed 1201), 506,020 (91c0ce4, seed 1202), 399,153 (9336b6c, seed 1203) and 507,795 (401eaaa, seed 9301). Each run had
power loss of one machine, of two zones and of all; partitions, also one way; packet loss; slow disks; clocks that jumped by an hour; a
replaced machine; and an emptied disk. See [journal/scale.md](scale.md).

**Schedules that fail and are not yet explained.** Seeds play differently as the simulation changes, so each is given with its commit. None gave a wrong answer.

| Seed | At | |
|---|---|---|
| 1186 | bf29b77 | An index shard keeps two intents while clients still write. The check may be asking for an instant that need not come. Seed 71 once failed alike, on code that did not land. |
| 5302946 | about 2905b57 | A merge made 397 small pulls in 25 s, and the cluster settled too late. |

`settleAmidWrites`, which replaced such a check, is looser than it should be: it misses intents that linger only under load. It should bound each intent's age instead.
