# What HTTP costs

This entry decides against serving HTTP on the lanes. We later [did that after all](http-on-loops.md), for the tail.

**The problem.** A call by HTTP should cost the nodes about what one by the Go client does. It does not: at a light load it cost 1.6 to 1.8 times as much, and [still does](#later-still-beside-a-loop-for-each-lane).
We had quoted 540 against 260 µs, but those were at 5,000 and 10,000 a second, and an operation is dearer at the lower rate. So `bench` now has `--http`, for like against like.

## Numbers

`ledgerline bench steady --nodes 3 --share-cpus --rate 5000 --duration 8s --clients 8`, with 20,000 accounts, 40,000 orders, six shards for each table and index, and `GOMAXPROCS=4`.
The runs took turns, on 32 cores with a load of 28 to 44 from other work.

| The servers' µs for each operation | | | |
|---|--:|--:|--:|
| HTTP, before | 685 | 549 (with a stall of 200 ms, and failed writes) | 683 |
| HTTP, after | 688 | 664 | 629 |
| The Go client | 402 | 408 | 345 |

Under a load of 64, a run by HTTP cost 464: on a busy machine more work shares each wake-up. So compare only runs that took turns.

**What we changed.** A write's reply is written without reflection, the decoders of records are reused, and constant headers are shared.
`BenchmarkUpdate` went from 6.7 to 6.9 µs and 46 allocations, to 5.6 to 6.3 µs and 35. That is too little to show in the table.

**Our wrong guess** was that JSON is the cost. These are from one profile of each kind, in µs for each operation. The Go client's was taken under a load of 40, and HTTP's of 27.

| | HTTP | Go client |
|---|--:|--:|
| The node's loop: shards, Raft, and the native protocol | 252 | 210 |
| The Raft log | 83 | 70 |
| Go's scheduler, looking for work | 66 | 23 |
| Reading the second hop's replies | 15 | |
| The connection's goroutine | 160 | |
| of which: writing the reply to the socket | 22 | |
| dispatch, with the second hop's write | 27 | |
| reading the request line and headers | 17 | |
| decoding JSON | 13 | |
| starting and stopping net/http's watch for a hang-up | 18 | |
| encoding a page | 5 | |
| the call's context and its timer | 4 | |

## What remains, and why

Nearly all of it is system calls and [wake-ups](wake-ups.md). The loop reads a native request and writes its reply, many at a time. A call by HTTP wakes its connection's goroutine twice, starts another
that watches for a hang-up, and has a read and a write of its own. Two calls in three also take a second hop, and in a large cluster nearly all do.

| Option, none of them built | |
|---|---|
| A faster JSON library | It could save 13 µs at most, and we would lose the strict decoding. |
| Another HTTP server, such as fasthttp | It would save the watch and some parsing. But the watch is what cancels the work of a caller who has gone, and our limits on strangers and bodies would have to be proved again. |
| One write for a reply of over 4 KB, where net/http makes two | At most 8 µs, for a buffer between net/http and the socket. |
| Redirect to the leader | A second round trip for the caller, and the leader differs from key to key. |
| Parse HTTP on the node's loop | The only way to remove the wake-ups. It puts a parser for strangers' input in front of every shard, and the second hop stays. |

Whoever needs the lower cost should use the native protocol.

## Later: taking connections over from net/http

The goal was 1.3 times the Go client's cost. **We did not reach it.**

For each request net/http starts a goroutine that watches for a hang-up, stops it by a deadline, and waits for it. Now `httpconn` takes a connection over once net/http has answered a short call on it.
It keeps net/http's parser and our handlers, so the limits on strangers and bodies are the same code. The kernel watches for a hang-up, once for the connection's life. A reply is one write, and deadlines move once a second.
Any unusual request is left unread and goes back to net/http. A test sends 26 kinds of request to both servers and compares the replies. It found that net/http forgives a blank line after a body, and we did not.

| The servers' µs for each operation, in turn | Go client | HTTP | Ratio |
|---|--:|--:|--:|
| Three nodes at 5,000 a second, as above but with CPUs of their own, on a busy machine: before | 244, 270, 214 | 385, 400, 376 | 1.58, 1.48, 1.76 |
| after | 227, 235, 221 | 371, 345, 339 | 1.63, 1.47, 1.53 |
| Nine nodes at 12,000, on a quiet machine, before the nodes' own traffic was thinned: before | 529 | 832 | 1.57 |
| after | 531, 518, 535 | 759, 729, 763 | 1.43, 1.41, 1.43 |

Two more runs "before" on the quiet machine are left out: one ran out of files, and in the other the generator was behind. The ratio rises whenever the nodes get cheaper, for what HTTP adds stays the same.
In one profile of the three nodes, that was 138 µs, of which the profile shows 120:

| | µs |
|---|--:|
| Go's scheduler: a thread wakes for the request, and one or two for its answer | 24 more |
| Reading and writing the caller's socket | 29 |
| The second hop, at the gateway | 36 |
| Parsing the request line and headers | 11 |
| JSON both ways, and the reply's headers | 19 |
| Routing, rights, limits and contexts | 26 |
| The node's loop and its log, which no longer serve the caller's socket | 25 less |

A ratio of 1.3 would leave 69 µs, and the first three rows alone are more. Only HTTP on the node's loop could come near, and we still think that too dear in other ways.

| Not built | |
|---|---|
| The node's loop reads the second hop's replies | The loop keeps its processor while it waits, so another thread must wake for the caller all the same. |
| A watch for hang-ups that begins only when a call has lasted 10 ms | Simpler, but it would cancel later than we promise. |
| Our own parser for the usual headers | At most 8 µs, and two parsers that could disagree on where a request ends. |

## Later still: beside a loop for each lane

The goal was 1.5 times. **We did not reach it:** at 15,000 a second HTTP costs 1.6 to 1.9 times what the Go client does.

All figures are from a shared machine with a load of 100 to 600, where tails mean little. Unless it says otherwise, three nodes had two cores each, the generator four,
and a figure is one step of 4 s of `bench sweep`, with 127 shards and 80,000 records. Nothing here was confirmed on a quiet machine.

### Had [the loops](loops.md) made HTTP slower?

| | a1792f80 | With the loops |
|---|--:|--:|
| The servers' µs at 1,000 a second | 1,392 | 1,328 |
| at 7,000 | 544, 544 | 476, 536 |
| at 15,000 | 306 | 320 |
| One caller's gets, median µs, with both clusters up and asked in turn | 710, 472, 417 | 612, 499, 550 |
| The same with this section's changes; and without confined threads | | 812, 512, 459; 617, 461, 421 |
| One node of 14 cores, 256 callers: thousands of gets a second | 30, 32, 31 | 27, 26, 30 |
| **The same with seven spare processors instead of three** | | 32, 31, 39 |
| Its puts: three; **seven** | 25, 28 | 29, 31; 33, 39 |

So large nodes had become slower. Each loop keeps a processor, and all HTTP calls shared three with the engine. `futex.Threads` now spares half as many as there are cores, which changes nothing below eight.
On seven cores four more showed no gain. What they cost the Go client on a large node we could not tell: 95 and 110 µs against 92 and 107, in runs whose generator was seconds late.

A lone caller's get takes about a tenth longer, and we left that. We first measured twice as long (1.1 ms against 0.4 and 0.6), with the clusters run one after another. That did not recur when they took turns by the second.

### Whose collapse it was

`bench --http` sometimes answered only a fraction of its rate. At 30,000 a second it answered 3,200. The generator then used 3.5 of its 4 cores, over a third of that to dial, and the nodes 2 of their 6.
With a bounded pool (`bench/httppool.go`) the same nodes answered all 30,000 in one run. In four more, at 25,000 and 36,000, they answered 24,000 to 27,000 three times, and once 10,000.
One run at 15,000 answered 2,500, and we did not find what began that. But the pool then made it last: a call's timeout included its wait for a connection, so each was sent too late and cost its connection.
Now the timeout begins anew, and lookups do not queue behind writes. Later runs shared their CPUs with a test suite. Lookups by HTTP then had a p99 of 60 to 1,200 ms,
with the nodes of before this section too (390, 800), and by the Go client 4 to 11. So at that rate HTTP has little room to spare.
In at least two of those runs, one with each kind of node, shards left writes unanswered for 5 s. We suspect the shared disk, and have not shown it.

A node under a storm slows down and goes on. With 6,000 busy connections it answered 18,000 gets a second, and with 2,000 callers that dial for each call, 6,500 to 7,200. None failed.

### Where the time goes

At 15,000 a second the Go client cost 198 µs and HTTP 335. In a profile of HTTP that shows 300:

| | µs |
|---|--:|
| The caller's socket | 30 |
| The second hop: two writes, and the reads at both ends | about 35 |
| Go's scheduler | 17 |
| JSON both ways | 16 |
| Headers both ways, routing and the timeout | 20 |

**Our wrong guess** was that goroutines are the cost. Serving HTTP on the loops could save the 17 µs and a few wake-ups, and we did not build it. Handlers block, so they would have to be coroutines, or be written twice.
And Go ties a coroutine to the locked thread that made it, so one that turned out to be slow could not leave its lane.

| The second hop, by switches in bfb726f1, one run each | µs at 7,000 | at 15,000 |
|---|--:|--:|
| **Its own connections and readers** | 530 | 335 |
| Its own connections, read by the lanes' pollers | 479 | 343 |
| In the lanes' frames to their peers, as a forwarded try | 526 | 339 |

Sharing frames gained nothing, probably since at these rates a lane seldom has a packet for that peer in the same cycle. It would also need admission and metrics at the second node. Try it again on full lanes.

**What we kept** is less work on headers and routing: a cache of parsed heads, one lookup of the path instead of three, a timeout without a timer (`sys/deadline`), unsorted reply headers, and system calls that the runtime is not told of.
The connection's goroutine went from 83 and 87 µs to 74 and 74. Of that, the cache gave 5 to 7, the reply's headers and write 6, and routing 1.5. The nodes' total does not show it (323 and 314 against 307 and 319).
DynamoDB's heads never repeat, so it gains less. It cost 289 and 305 µs in the runs where HTTP cost 308 and the Go client 164 to 192, but some of its writes were refused.

What limits the figure is the kernel: a call by HTTP has a packet each way to itself, and two calls in three have two more.

## All the ways in

Three nodes of two cores and a generator of four, with 127 shards, one run of 4 s for each figure. Other work shared the machine, so compare only within a column.

| The nodes' µs; the slower lookup's p99 in ms | Before, at 20,000 a second | After, at 18,000 |
|---|--:|--:|
| The Go client | 157; 1.6 (blocking calls) | 197; 3.2 |
| The same with TLS | 164; 1.3 | |
| HTTP | 230; 3.8 | 260, 269; 4.7, 4.2 |
| DynamoDB's protocol | 267; 46 | 281; 6.5 |
| gRPC (`bench --grpc`) | 266; 27 | 282; 14 |
| HTTP, with the lanes reading the second hop's replies (87a45924) | | 270, 271; 3.1, 14 |

The ratios went from 1.46, 1.70 and 1.69 to 1.34, 1.43 and 1.43. Most of that may be the first row, which varies much from run to run: another run at 20,000 had 189.
The first column's runs of the Go client, DynamoDB's protocol and gRPC also had profiles on.

**So the goal of 1.5 is not met reliably.** A later series at 20,000 a second, with other changes to the nodes in it (61648073), gave:

| | The nodes' µs | Ratio | The slower lookup's p99, ms |
|---|--:|--:|--:|
| The Go client, first and last | 132, 151 | | 0.8, 1.0 |
| With TLS | 168 | 1.1–1.3 | 0.9 |
| HTTP | 249 | 1.6–1.9 | 7.8 |
| DynamoDB's protocol | 261 | 1.7–2.0 | 13 |
| gRPC | 262 | 1.7–2.0 | 13 |

On 32 cores at 60,000 a second, with a host that was short of CPU, that commit took 207 and 209 µs by HTTP against 146 and 155 by the Go client. Lookups by HTTP had a p99 of 54 and 41 ms, and a third run collapsed.
1ed7a5ee took 228 against 155, with 65 ms, and collapsed twice. We did not trace that tail.

**Part of HTTP's tail was the generator's.** Its heap was sized for the Go client's garbage, so by HTTP it collected during the run. With a larger heap it sent 0.5 ms late instead of 6.2, and lookups took 3.8 instead of 15 (that run had a profile on).

These changes were timed only together. The µs are what profiles showed for each part beforehand, and so bound its gain.

| Change | At most, µs |
|---|--:|
| gRPC keeps goroutines whose stacks have grown | 6 |
| gRPC and HTTPS make system calls that the runtime is not told of, as plain HTTP did | not shown |
| An integer's size is counted without spelling it, for each row of a page in DynamoDB's protocol | 4 |
| Strings that need no escape are copied, so that an order takes 0.38 µs to write instead of 0.62 | 2 |
| Less garbage for bodies, requests, documents and expressions | about 5 |

**We again did not serve HTTP on the lanes.** By the profile it would save three wake-ups and some cold caches, which we put at 40 µs of 230. But it would move about 50 µs of work
to the threads that limit a node, and do nothing for gRPC. Coroutines cannot run there, since a lane changes threads, so every handler would have to be split in two.

### The Python client

`http.client` sent a request's headers and its body as two packets, and parsed each reply with the email package. Both Python clients now share one small parser, which the asynchronous one already needed.
A reply is also decoded without a Python call for each map, unless it may hold bytes or a set. One caller, one run of a second for each figure:

| | The caller's µs | Median wait, ms |
|---|--:|--:|
| A login | 268 → 145 | 0.59 → 0.42 |
| A page of 50 | 426 → 287 | 0.89 → 0.66 |
| A put | 432 → 286 | 2.4 → 1.7 |
