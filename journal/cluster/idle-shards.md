# Idle shards

**The problem.** Three nodes of two cores admitted 19,200 empty shards. A put to another table then took 460 ms, and they did not come back from a reboot in 150 s.
Every replica was ticked twenty times a second and reported ten times, every leader sent heartbeats each second, and every log was summarized each second while any was written.

**The measure** is 105 tables of 192 shards on three processes with `--cores 2`, which shared ten CPUs of a busy machine. A lone client puts to a table of six shards. Then all three are killed, and lose their markers. One run each.

| | An idle node's cores | A put's median, ms | The client is served again after | 100 of the tables are |
|---|--:|--:|--:|--:|
| No other table | 0.04 to 0.05 | 1.6 to 4.4 | | |
| Idle replicas sleep | 0.59 to 0.97 | 38 | over 54 s | |
| And a crowd takes turns | 0.56 to 0.67 | 15 | 6.5 s | 17 s |
| And sickness moves only shards in use; the catalog no longer sorts its shards at each tick | 0.07 to 0.10 | 4.3, where it had been 4.4 | 5.9 s | 16 s |
| The same, with two lanes | 0.09 | 4.1, where it had been 3.0 | 5.2 s | 9.5 s |

## Sleeping

| Option | |
|---|---|
| Stop heartbeats altogether, once the followers have agreed | It needs a handshake, and a wake-up that we have forgotten is a stall for good. |
| Tick everything more slowly on a large node | Leases and deadlines of the shards in use need their 50 ms. |
| **Sleep, and visit 320 replicas a second** | Chosen. The cost is the same for any number, and a forgotten wake-up costs a minute at most. A node with few replicas sends the heartbeats that it always did. |

A heartbeat says how long the next may take. If it is lost, the follower asks for votes after the usual 4 s, which wakes the leader.
At format 3 the interval stays one second, since the last release does not read that field.

## What sleeping did not mend

**Retries outran answers.** With 20,000 replicas awake a turn took over a second, and a replica asks again after 200 ms and campaigns again after 60. So each round left more work than the last.
Longer timeouts would slow every small cluster's failover. But all those retries come from ticks, so one rule bounds them all: of the replicas that no client has asked for, 256 get each tick.

**Nodes took turns at being sick.** The catalog's leader was the slowest, handed over 6,700 shards, recovered, and took them back, ten times in one run.

**Wrong guesses.**
- We first let an awake leader's heartbeats follow the long interval too. A follower that has returned needs one to be counted as caught up.
- Our first 300 simulated schedules showed nothing about leaders, since the simulation wraps each `Leader` and so hid its `Idle`. A test that counts ticks found that.

**What is left.** After a power cut a node is busy for 15 to 25 s, and puts are a few times slower meanwhile.

Indexes make that worse, since each new leader of an index shard refreshes all its sources for ten seconds. With 300 tables of 16 shards, each with an index of 16, an idle node took 0.06 to 0.07 cores.
After a power cut the client was served in 4 s, but 100 of the tables were not in 26: an index shard's calls made its sources count as in use. Now only clients' requests do.
In one run since, the client was served after 10 s and those tables after 21, and a node still took 0.3 cores after 40.
