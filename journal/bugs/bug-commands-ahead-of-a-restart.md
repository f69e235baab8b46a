# Commands went ahead of a restart when a hand-over failed

**Who found it.** A reading of [the fix for late restarts](bug-restart-logged-late.md).

**How it showed.** It was staged on one replica. Its term began to take commands with no restart proposed. A second power cut just
then could have let an abandoned disk pass for the later one.

**Cause.** Raft refuses a change of the group during a hand-over, and the refusal was passed over.

**Fix.** Such a term takes no commands until the hand-over has failed and the restart is proposed. Raft took no writes in that
time anyway, and reads now wait too.

**Test.** `TestATermThatBeginsInAHandOverTakesNoCommandAheadOfItsRestart` failed before.
