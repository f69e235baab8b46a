# In a fork `status` advised giving up the intact node

**How it showed.** One intact disk met two of an abandoned history. `status` named the fork, and also printed a `give-up` of all three.

**The cause.** Each side waits for the other, and the advice listed all who were awaited.

**The fix.** While there is a fork it names those nodes, and gives no command. It also says to stop a running node if its give-up has not ended a wait.

**The test.** `TestStatusAdvisesNoGiveUpAcrossAFork`.

**The cost.** None.
