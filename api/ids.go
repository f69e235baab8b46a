package api

// Each kind of number has its own type, so that the compiler refuses one where
// another is meant. A protobuf field gets its type from the option in ids.proto.
//
// The catalog hands out the ids, from 1 upwards, and never reuses one. 0 means none.

// NodeID names a node. A node that comes back with an empty disk gets a new one.
type NodeID uint32

// TableID names a table. A table that is dropped and created again gets a new one.
type TableID uint32

// BuildID names one build of an index. Rebuilding an index makes a new build under the same name.
type BuildID uint32

// ShardID names a shard of a table or of a build, or the catalog's.
type ShardID uint32

// ReplicaID names one copy of a shard, and is its id in Raft. A shard that
// leaves a node and returns to it has a new replica there.
type ReplicaID uint64

// Term is a Raft term. A shard has at most one leader in each, and terms of
// different shards have nothing to do with each other.
type Term uint64

// LeaderID names an index shard's leader for one term. It is random, since a shard that is restored from backups uses its terms again.
type LeaderID uint64

// LSN is a log sequence number: the position of a change among those of one base
// shard. It is the shard's own count, and not the Raft index, since an entry of
// the Raft log may change no record. A record's version is the LSN of its last change.
type LSN uint64
