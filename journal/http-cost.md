# What HTTP costs

**The problem.** A call by HTTP should cost the nodes about what one by the Go client does. It does not: at a light load it costs 1.6 to 1.8 times as much.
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
