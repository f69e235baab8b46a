# Transactions on busy records collapsed, or timed out in place of being refused

**Who found it.** A tester of 0.2.0, beyond capacity. No answer was wrong.

| How it showed | Cause | Fix |
|---|---|---|
| Two records that carried 220 to 500 transfers a second made 17 to 56 when offered 4.5 times that, and in four of nine runs stayed so afterwards. | A refusal names the key that is latched first, and only that key got its points. So clients moved their homes there, took the latches out of order, and deadlocked. | A refusal gives points to all of a transaction's keys. A key stands out by coming in more transactions than the others. |
| On a record of 150 KB with both increments and checkouts, thousands of checkouts timed out, and a tenth of other accounts' were refused. | Writes and transactions each judged a line only by waiters of their own kind. | The line keeps the times (`locks/length.go`), and both go by them. Once it has refused a transaction, writes are held to the same length. |

Without that last rule, writes would keep the line longer than any transaction may join.

**Runs.** One each, in turn, on a machine whose host withheld up to 44% of its CPU. So only the counts tell anything.

| | 0.2.0 | Now |
|---|--:|--:|
| Transfers made a second, of 45 offered | 3 | 21 |
| Checkouts that timed out, beside increments | 3,393 | 0 |
| Other accounts' checkouts that failed, of 1,000 | 89 | 0 |

The script of transfers could not be staged as it was, since neither program carried 100 a second there. These runs began its search at 10.

**Cost.** On a record that is overloaded with both kinds, single writes are refused sooner. Clients of 0.2.0 still choose their homes as before.
A new client still moves its first refused transaction out of order.

**Test.** `TestABusyLargeRecordTakesSomeWritesAndTransactionsAndRefusesTheRestInTime`: 428 of 2,151 transactions timed out before. Its first two forms passed
without the fix, since their transactions had one shard, and were too few. `TestRefusalsAtTheFirstLatchMoveAHomeOnlyToAKeyThatStandsOut` covers the new scoring.

**Leads, not staged.** Pages of bystanders reported a lag of over 2 s beside overloaded transactions, perhaps since prepared branches outlive a fetch's patience.
Checkouts of one busy record sometimes fell from 1,300 a second to 100. Transactional gets of a busy key held other records' latches for over a second.

**A regression of the first fix.** The stricter length held for as long as the line lasted. A tester found that a pool of 120 callers, which never lets its line
end, was refused for good after one transactional get. It now holds for a second after the last refused transaction, which outlasts a retry's pause.
`TestABoundBindsOthersOnlyForAWhileAfterItsLastRefusal` failed before.

The next tester found that such a pool still had 12 of 12 transactions refused, and a fifth of its own writes, where 0.2.0 refused none. The first waiter's 100 ms
say nothing if that is a write, which is content to wait. Behind writes only the line's pace now counts. With one round's patience 2 of 12 were still refused, and with two rounds' none, in two runs.
The script of checkouts still has no timeouts. It made 5,383 and 2,454 checkouts with those two settings, in one run each on a busy machine, so the longer line may cost some.
`TestALineOfPatientOwnersRefusesAHastyOneOnlyByItsPace` failed before.
