# A sudden surge left a fraction of the capacity

**Found by** `bench/overload.py`, which we wrote to check that at four times the capacity 80% of it is still answered, for each kind of call.
Earlier checks took the capacity from the limits on the p99, or from a machine that was short of CPU, and so offered too little.

## How it showed

Three nodes shared three CPUs of a quiet machine, and the flood lasted 4 s. The capacity is the most that was answered at either of two rates near it. These are three runs each, in turn, before the fix.
The figures are the percent of the capacity that was answered in the flood, which was 2.1 to 8.6 times the capacity.

| | Go client, 0.2.0 | Go client, e880fc8d | HTTP, 0.2.0 | HTTP, e880fc8d |
|---|---|---|---|---|
| Logins | 28, 42, 38 | **27, 35, 23** | 135, 100, 118 | 100, 128, 118 |
| Pages | 32, 33, 32 | 85, 84, **41** | 112, 95, 121 | 120, 104, 100 |
| Orders, each with a token's page | 37, 29, 90 | **74, 50,** 80 | 43, 42, 68 | **46, 30, 49** |
| Creates and closes | 44, 32, 59 | **78, 45, 66** | 71, 58, 71 | 80, 98, **51** |
| Updates | 70, 43, 28 | **63, 33, 59** | 101, 108, 98 | 82, 108, 93 |
| Sign-ups | 53, 47, 59 | **42, 68, 58** | 53, 71, 65 | **69, 53, 74** |
| Changes of email | 63, 55, 57 | **46, 64, 73** | cut off, 91, 84 | 97, 84, 90 |

In every case 99% or more of a light load was answered 3 s after the flood. The generator keeps at most 30,000 calls under way, so much of a flood was never sent. By HTTP its connections bound the calls too, and so lookups were not refused but waited.

## The causes

A trace of each tick of admission showed two.

**Nothing bounded what was let in before the quota set in.** Refusing lookups takes eight ticks of delay and several cuts, which was 0.8 to 1.1 s. By then a lane had 16,000 to 30,000 open. The bound on its queue counted only posts, and these waited in the fair queue or for other shards.
While it worked them off, a peer counted as down, shards held elections, and logins read their base shards. One run fell to 136 logins a second, of 100,000.

**The quota was cut for as long as that queue took to drain.** Turns stay long while it does, whatever comes in. The quota for sign-ups fell from 883 a tick to 5, and was back at 36 only 1.2 s later.

## The fix

- While a lane is behind under more than it has lately carried, at most five ticks' worth may be open when a write comes, and ten when a lookup does. That is at least 2,560 and 5,120. A failover's burst is exempt.
- The quota is not cut below half of what the lane answers.

| One CPU a node, on a busy machine; answered a second | Before | After |
|---|---|---|
| Logins, with 260,000 to 350,000 offered | 13,044; 29,735 | 99,134; 24,775; 58,300; 95,479; 63,480 |
| Sign-ups, with 80,000 offered, in turn | 9,822; 5,895 | 16,616; 9,260 |

We also tried counting the fair queue in the bound on posts: 96, 127, 45, 77 and 47 thousand logins. With both it was 108, 81 and 55. The runs cannot tell these apart, so we kept the one that touches only admission.

**The tests** are `TestASurgeLeavesLittleWorkOpenBeforeTheQuotaSetsIn` and `TestTheQuotaOutlastsTheDrainingOfALongQueue`. Both failed before.

**The cost.** A caller that opens thousands of requests at once on one lane is refused sooner.

## On a quiet machine

Three runs each, in turn, by the Go client. The later version also has other fixes, and its sign-ups take two commits. A star marks a run in which the host withheld about 1% of the CPU.

| Percent of the capacity | e880fc8d | 2043adbf |
|---|---|---|
| Updates | 40\*, 58, 82 | 120, 110\*, 111 |
| Sign-ups | 52\*, 59, 68 | 101, 81\*, 81 |
| Creates and closes | 71\*, 59, 56 | 110, **20**\*, 110 |
| Orders, each with a token's page | 64\*, 74, 71 | 83, **61**\*, 105 |
| Logins | 71\*, 28, 39 | **19, 12**\*, **21** |
| Pages | 34\*, 48, 42 | **31, 22**\*, **32** |

The first run's logins had collapsed before the flood too, so their capacity was taken for 21,769 instead of 120,000.

**So writes were mended, and lookups got worse,** where the three nodes share their CPUs. A trace showed two more causes.

- **Our bound stayed on while the lane was idle.** It went by the delay that a lane pretends to have beside helpless peers. So 5,120 logins that waited for other nodes kept all others out.
  It now goes by the real one (`TestRequestsThatWaitForOtherNodesKeepNoLookupFromAnIdleLane`). That alone did not help: 16 and 12 thousand logins a second, in turn with 22 and 21 before any fix.
- **A turn of 50 ms has the loop taken over, and the new driver then competed with that turn.** It woke for each request and each reply, and one turn lasted 2.7 s. We had it pause for 2 ms in each cycle
  (05c4d890). That gave 49, 95 and 41 thousand. But the old program had 84 between them, and the machine was busy, so this shows little.
  **It is taken out again,** since [a node stalled](bug-short-stall-fails-replicas-verify.md) in both runs of CI that had it. So on shared CPUs a flood of lookups leaves less than before the bound.

## Two more causes, and a try that fell short

We traced a flood of logins again, on three nodes that shared one CPU.

- **The bound waited for a tick, and the surge kept that tick away.** A lane had none for 2 s, while the driver that stood in read every socket. It then had 24,938 open, under a bound of 5,120.
  Leases last 2 s, and the profile showed logins reading their base shards. Now a request finds the surge by itself once a tick is late, by the arrivals since the last.
  A mere stall and a failover's burst are exempt as before (`TestASurgeIsBoundedThoughItKeepsTheLaneFromItsNextTick`).
- **Refusals took the time for answers.** With that change alone, 6,613 logins a second were answered of 160,000, against 6,742 before. So the Go client now throttles itself, after the adaptive throttling
  in Google's book on site reliability (`dispatch/throttle.go`, `client/throttle_test.go`). It goes by one lane's refusals, since those alone fall on all keys alike.
  With both it was 35,804, and with the throttle alone 14,356. The capacity was about 40,000. These are single runs on a very busy machine, and the same run with both answered only 11,840 of 40,000.

The first test of each failed without its change. Then we timed both against 9da4970ae on a machine of its own, in turn: three nodes on three shared CPUs, 30,000 accounts and orders, 4 s at each rate, and no warm-up.

| Thousands answered a second | 9da4970ae | 48541f4d3 |
|---|---|---|
| Logins, 120,000 offered | 9.8, 71.6, 34.7 | 25.3, 59.1, 54.1 |
| Logins, 400,000 offered | 22.1, 13.8, 21.5 | **5.9,** 52.6, **17.8** |
| Pages, 105,000 offered | 25.0, 87.1, 39.5 | 51.1, 71.2, 70.2 |
| Pages, 350,000 offered | 16.2, 11.5, 8.0 | 25.4, **8.7,** 19.4 |

**That is no cure.** The floods' mean rose from 15 to 22 thousand, which is within the spread, and the best seconds had 93 and 106. Some seconds had next to none, with either program.

An earlier series was spoiled by its host, which withheld a fifth to a third of the CPU. Its floods had 6, 13 and 17 thousand logins and 6, 9 and 6 thousand pages without the changes.
With them, and with a quota that kept 90% of what was answered instead of half, they had 6, 30 and 21, and 23, 17 and 24. Both series lean the same way, so we kept the two changes. That floor was never tried by itself, so we left it.

**The cost.** For up to 100 ms after a lane's last refusal, a client may refuse a lookup that the lane would have taken. If the shard has just moved, that is up to 15 in a row.

## What is left

**A flood of lookups still leaves far less than 80% on shared CPUs.** We have no trace of a dead second with the changes on a quiet machine. These are our leads.

- One trace still had 24,974 open. A peer that counts as down begins a failover's burst, which lifts the bound for 2 s, and a flood itself makes peers seem down.
- A node that is too busy to read its sockets refuses nothing. Its clients suspect it, throttle nothing, and ask its followers, which read each login's base shard.
- In these virtual machines, touching new memory took up to a third of a node's CPU in a surge.

After a cut the quota also grows by only 2% a tick until the lane has been nearly idle for eight, which leaves a dip of one or two seconds.

Beside a dead and a starved node, 4 clients had 81% of their calls answered and 256 had 90%, in one run each on a busy machine. 2,000 could not connect in time for the script.
