# Large replies by HTTP kept a node from its own work

**How it showed.** 30 keys scanned records of 390 KB of control characters, on 60 connections to each node of two cores. Another key's gets took 276 ms at the median and 2.9 s at worst, and half of its puts were refused.
With 100 keys and gets, shards lost their leaders.

**Cause.** Each reply took tens of milliseconds to write as JSON, on a goroutine of its own, and the node's loop and lanes waited their turn behind all of those.

**Fix.** Requests and replies of over 32 KB take turns at JSON, on fewer than half of the node's threads (`httpapi/turns.go`). The gets then took 14 ms and 0.6 s, and no put was refused.

**Test.** `TestLargeTextsTakeTurnsAndSmallOnesDoNot`.

**Cost.** A node of two cores converts one large text at a time, so a bulk reader by HTTP may get less of an idle one. Another key's large text waits behind an attacker's.
