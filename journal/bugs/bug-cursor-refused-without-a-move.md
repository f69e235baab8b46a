# A cursor was refused without a move (open)

**Found by** the checker's new rule on cursors, in one run of `TestEveryPromiseHoldsThroughRestoresOfAMajority` at 908c3526. That test had passed in the runs of CI before.

**How it showed.** At 2.7 s, before any fault, a page of merchant 0's open orders with three tokens and a limit of 3 gave a cursor, with a lag of 411 ms. Half a millisecond later the next page, with the same tokens,
was `not_current`, since "a row may have moved across the cursor". The checker found no row that could have since 2.3 s.

**Not traced.** It may be a needless refusal, or a cause that the checker lacks. Testers' own checkers have seen needless refusals too, in this version and in 0.2.0. No answer was wrong. The check is unchanged, so it can fail again.
