# Models of the rules for copied directories and for clocks

**The problem.** Both sets of rules came after 0.1.0 without a model. So these models were written from the code, and not before it.

| Model | What holds | States | Rules whose removal breaks it |
|---|---|--:|---|
| `birthmarks.pml` | A trusted directory has every confirmed write, and the node's own is trusted. | 352,819 in 13 steps, and 255,721 in 10 with twins | The identity or the twin's change time, the watermark, the note, naming the original, noting late, and `disown` |
| `clocks.pml` | With one wrong clock of three, the agreed time is never ahead, and commits are dated rightly. | 25,092,018 with 8 faults | Turns, the stand-in, both checks for a leap, waiting for a vote, and its majority |

**What they broke on, with every rule in place.** None was run on processes.

- `-DRAN_ON`: a stopped node's directory is copied, the original runs once more, and the copy then takes its place. The machine's note names a
  birthmark that the original has since replaced, so only `disown` marks it. It is the case of a copy of a running node.
- `-DIMPATIENT`: nobody knows the time and no majority agrees, so the clocks that are up decide. [That was known](../bugs/bug-fast-clock-at-a-start.md).
- `-DSWIFT`: a node's own round has no turns. If one clock is mended and another goes wrong in the same way within its 2 s, they make a majority.

`TestAnOriginalThatRanOnIsACopyOnceItsCopyHasTakenItsPlace` and `TestTwoClocksThatAreWrongInTurnAreNoMajorityOfARound` showed the first and the last in the code.
Both are fixed, by [tenures](../bugs/bug-original-that-ran-on.md) and by [steady clocks](../bugs/bug-clocks-wrong-in-turn.md), and are now part of the scenes that hold.

**Wrong turns.** The first model let `disown` keep the birthmark's identity, and so found that a restore could undo it. The code replaces the file.
Without a bound on faults the model of clocks was too deep for the search.

**Planted in the code,** and each seen caught: `disown-does-nothing`, `twin-fits-at-any-time`, `silent-clock-has-no-stand-in` and `agent-ignores-its-leap`.
