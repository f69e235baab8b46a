# Full pages beyond the capacity collapsed the cluster

**Who found it.** An outside test, at e3f7414d.

**How it showed.** Three nodes of one CPU each carried 2,500 full pages a second. Offered 15,000 they made about 130, took no writes, and stayed so after the excess had gone.

**The cause.** Such a page makes about 45 calls to base shards, which were never refused. A call that had waited 700 ms was sent again, and its live leader served every copy. Admission let in a tenth of the offered lookups, whatever they cost.

**The fix.** A node drops a copy of a call that it is still serving (`host/endpoint.go`), and copies grow rarer. A slow leader's answer to a read stands although the read was sent again. Costly pages wait at their lane's gate (`sched/gate.go`). Admission's floor is a tenth of what the lane has carried. [The decision](../cluster/work-does-not-grow-with-the-wait.md) has the runs.

**The cost.** A map entry for each open call between shards. A call that is lost twice over a live link is sent a third time after 2.1 s instead of 1.4 s. Excess pages may wait for up to 2 s before they are refused.

**Tests.** `TestALoginThatWaitsForItsRecordReadsItOnceAtAReplica`, `TestACopyOfACallIsDroppedUntilThatIsAnswered`, `TestASlowLeadersAnswerStandsThoughTheReadWasSentAgain`, `TestFullPagesWaitForTheRowsOfEarlierOnesButPlainPagesDoNot` and `TestALaneThatIsFarBehindTakesNoMoreFromALargerCrowd`. Every simulated schedule also checks that no leader serves two copies of a call at once.
