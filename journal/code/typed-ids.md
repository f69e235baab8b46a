# A type for each kind of number

**Problem.** Node, table, build and shard ids were all `uint32`. Replica ids, terms and LSNs were all `uint64`, like Raft indexes and catalog versions.
`Call(from, to uint32, ...)` did not say whether it meant nodes or shards, and the compiler took either. Tests hide such a slip, since in a small cluster
node 2 holds replica 2 of shard 2.

**Choice.** Seven types in `api/ids.go`. They are in `api` because nearly every package imports it already, and a package called `id` or `ids` would be shadowed
by hundreds of variables. An LSN is a base shard's own count, not its Raft index. A record's version is an LSN, but the Go client still shows it as a
`uint64`, since applications should treat it as opaque. Raft indexes and catalog versions stay plain, and the compiler tells them from all seven.

Most of these numbers live in protobuf messages, so the question was what the generated structs hold.

| Option | Outcome |
|---|---|
| Plain fields, converted at each use | Not built. About 130 fields would each need a conversion wherever they are read or set, and a conversion accepts the wrong kind as gladly as the right one. |
| A message for each kind | Not built. It costs an allocation for each id, on the hottest paths. |
| A generator's own option for this | gogo/protobuf has one, but is no longer kept. Our two generators have none. |
| **A filter around the two generators** (`tools/typed`, 200 lines) | A field says `[(is) = "NodeID"]`. Nothing changes on the wire, and the filter's mistakes are compile errors. |

The protobuf runtime goes by a field's kind, so reflection, JSON and gRPC take such fields. It does not promise to, so `internal/wire/ids_test.go` checks it.

**How it was done.** A throwaway program inferred the types from the marked fields, through assignments, calls, comparisons, map keys and interfaces,
and rewrote about 800 declarations. It put a conversion wherever two kinds met, and we read each one. About 90 remain outside tests. More than half are in
`replica`, where the Raft library and its log want plain numbers; the rest are encodings, hashes, flags and the client's versions.
Giving `raftlog` the types too was tried: it added 33 conversions there, and saved hardly any in `replica`, since the log stores the library's entries.

**What it found.** No bug. In the product, one kind was used as another in one place, on purpose: a catalog version jumps by eras as a term does (`shard.Era`).
Three generic helpers took any id as a `uint32`, and now have the kind as a parameter. Some test fixtures still derive one id from another, which now shows as a conversion.

**What the compiler cannot see** is an id that passes through `any`, such as the key of a `sync.Map`. We checked the two that there are by hand.
