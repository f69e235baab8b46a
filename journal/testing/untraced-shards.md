# Untraced failures of shards and indexes

| Failure | Verdict | Evidence |
|---|---|---|
| E4: a page lacked its token's write after a loss and a split | Traced, and fixed already | Schedules 1 to 1,500 at `6b77deff` were played again. Only 1068 and 1243 fail so. In both the token is a child's, of era 0, and a restore undoes the cutover. The child is filled again and begins far above the token's LSN (39,034,511,248,058 against 32,871 in 1068), still in era 0, so the lost write passes for an old one. `97949470` gives a child an era at its birth, and `TestTheTokenOfAChildThatWasFilledAgainIsRefused` holds that. With that line both seeds pass, but it also changes their course. The [very first such schedule](../cluster/tokens-through-splits.md) has no recorded seed. |
| E12: resharding did not end | [Traced before](weakened-tests.md) | Not run again. |
| E15: swaps took 2 to 11 s beside builds | Not traced | Not run again. By reading only: claims of transactions could wait for each other until `claimTimeout`, which is 3 s and so fits those times. One of them now gives way. |
| A15: three wrong logins | [Not traced](../bugs/wrong-logins-after-a-hand-over.md) | Not run again. The answers were not kept. |
