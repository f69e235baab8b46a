# Tests that failed by chance

**The problem.** A run of CI failed on two unit tests that had always passed here. Its host withholds CPUs for tens or hundreds of milliseconds.
Running the tests again and again had not shown them, so we staged those stalls.

## How we looked

Each package's test binary ran under the race detector, with 2, 8 and 32 processors, on a machine whose load was 100 to 200. It was stalled for 20 to 600 ms at a time, in one of two ways:

- **The whole process,** by `SIGSTOP` and `SIGCONT`. That finds a timer that must not fire.
- **One running thread,** by `ptrace`, up to three at once. That is nearer to what a host does, and also finds a goroutine that must win a race.

With 150 ms of running between stalls, one run of all 129 packages found only the poller's test. With 40 ms, `client` failed in most runs. With 8 ms, for the short tests, three more tests failed.

## What failed

None of these was the product's fault.

| Test | Cause | Now |
|---|---|---|
| `TestEachInterruptEndsOneAwait`, in CI | `Readable` stayed armed from the round before. A sleep of 5 ms after `Interrupt` shows it 3 times of 3. | It asks the kernel whether the bell rings. |
| `TestAnInquiryIsNotUsedAgainWhileAFollowerMayStillAnswerIt`, in CI | A link that takes over 30 ms to open is suspect until its first answer, so the other follower was asked. A sleep of 200 ms before the welcome shows it 3 times of 3. | In a bubble, with the other tests of attestations. Those had tried three times, or allowed a tenth of their queries to fail. Now they count exactly. |
| Thirteen tests of `client`, such as `TestRemembersTheLeader` | They count tries, and their client was thought to be patient. But it only suspected no node. A call that takes 150 ms brings probes all the same. Others needed an answer within 200 ms or 3 s. | Every test on fake nodes runs in a bubble, with its assertions unchanged. Those with a `Loop` cannot, and there no call counts as slow. |
| `TestConnectionsThatHaveNotShakenHandsMakeWay` | It waited for the oldest stranger to go. One of the older half whose first byte is still unread goes first, by design. | One of the older half must go. `TestStrangersMakeWayByAddressAndThenByAge` has the order. |
| `TestASocketThatIsNeverEmptyStarvesNoOtherAndCanBeStopped` | One poll slept 1,000 times for 10 µs, and each sleep waits for a CPU. | It sleeps at every sixteenth read. |
| `TestAReaderThatHangsHoldsUpNobodyAndIsToldWhatItHasMissed`, by reading | The queue's goroutine had to take the first line within 200 ms. | In a bubble. |
| `TestADropFreesItsSpaceHoweverDeepTheEngineIs`, `TestDeletionsDoNotRestWhileObsoleteTablesPileUp` | They gave their flushes and compactions a minute. In one run of seven, with 32 processors and so all heavy tests at once, that was too little. | Speed is not their point. The package's guards against a hang are ten minutes. |

We broke the product in fifteen ways, such as not shunning a late follower, letting go of an inquiry early, or reading one socket without end. The changed tests caught all but one: a link that never suspects its node, for which the probes of slow calls stand in.

## Tests that start processes

Threads of the tests and of their nodes were held about twice a second. The 64 tests that are new since 0.2.0 in six packages passed three times each.
Then every package under `test` but `upgrade` and `outside` ran once so, whole.

`TestANodeRepairsDamageToAnyFile` failed in two of its five cases, at a load of 250: all replicas were healthy, but for a minute some shard was not with its preferred leader.
Another run passed, and its metrics showed hand-overs for `lane_busy` in every case. A lane that is late under load gives leaders away, and keeps them away twice or four times as long at each relapse, for up to ten minutes.
So the product does not promise what the tests waited for, and about 60 waits in `test/durability`, `test/client` and `test/process` had that flaw.
They wait for the same condition as before. Their minute now counts only while something else is amiss, up to eleven minutes in all (`localtest.Await`).
We did not drop the condition, since it shows that a repaired node can lead again. The cost is that a leader which never returns fails a test only after twelve minutes.

## Why bubbles

Earlier mends of these tests had each allowed for one stall: three tries, a tenth of the queries, a longer silence. Each left another timer that could fire.
Under `testing/synctest` time passes only while every goroutine waits, so none can. But a goroutine that waits in the kernel stops that clock, and framed connections write to their sockets directly, so `net.Pipe` will not do.
`internal/sys/bubble` has real pairs of sockets whose readers wait on channels. The client's tests no longer wait out their timeouts either.

It has two costs. Such tests cannot be parallel, since a pooled call's channel must not pass between bubbles. And nothing may sleep under a mutex that another goroutine wants.

## Left as it is

`TestAConnectionIsKeptWhileItsBytesMove` fails if its process runs for only a twentieth of the time, since its node is then truly silent for 5 s. It passed 11 runs of 11 at a quarter.
It needs the kernel's count of delivered bytes, and a writer that waits in the kernel, so it cannot run in a bubble.

Three fault runs failed once each, with held threads at a load of 220 to 260, where a run of 25 s took two to six minutes: `TestKeysAreLinearizableThroughKills`, `TestEveryPromiseHoldsThroughRestoresOfAMajority`
and `TestEveryPromiseHoldsThroughCopiesThatNobodyAdopts`. They answered too few calls, or had a lag of 2.2 and 8.2 s in the audit. None had a wrong answer. Those limits are their point, so they stay. We did not trace them further.

The Python and TypeScript clients' tests against scripted nodes use real time, with timeouts from 0.2 s. They passed six runs each with the process stopped for up to 500 ms about twice a second, and were not changed.

A later run of all checks failed `TestANodeWithABadSectorRejoinsOnceItsShardsAreSafeElsewhere` and `TestHalfASnapshotDoesNotPassForWhole` within the same three minutes, while other work raised the load above 300.
Nodes took 15 to 44 s from listening to serving, and writes 3 s. One test could not create its table in a minute, and the other was still copying after one. Both had passed with held threads, and neither was changed.

Their logs showed a small fault of the product, [since mended](../bugs/bug-machine-notes-grow.md). Once a machine has 1,024 notes of clusters, each new directory's node looks at all of them to remove the oldest (`fingerprint.noteLeft`).
Nodes that start together pick the same one, so the rest warn without need, and the notes grow. This machine had 4,300. We did not measure what that adds to a start.
