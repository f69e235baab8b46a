# `watch --exec` passed pages whose reader had failed

**Found** by an outside test of 0.2.0: with `tee >(./load) | cat`, `printf "$(./load)"`, `(./load; echo) && touch ok` or `x=$(./load; echo)` the loader failed, `watch` exited 0, and the changes never came again.

**Cause.** The check looked for two unsafe forms, and the shell has many: it drops the status of most substitutions, and turns `errexit` off in all that it tests.

**Fix.** `checkLine` names the safe kinds of node, and refuses all others. Where `errexit` is off it allows no list and no loop. That also covers bash's `$(…)`, so no `inherit_errexit` is needed.
`&>` is refused because a `sh` that is not bash reads it as `&`.

**Cost.** Harmless lines such as `./load >"$(date +%F)"` must assign first. Functions and `case` need a script.

**Tests.** `TestNoAcceptedLineHidesAFailure` puts a failing command into all 1,728 nestings of twelve forms, and runs those that are accepted. `TestALineIsRefusedIfTheShellWouldPassOverAFailureInIt` has the rest.

**What a review found afterwards.** After an error in `$((…))`, bash drops the present command and reads the next line, in spite of `errexit`. The whole text now runs as one group.
