package base

import (
	"bytes"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/cache"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A reply of many records ends with the one that passes this size.
const maxReplyBytes = 1 << 20

// reader reads records on any replica.
type reader struct {
	*machine
	env shard.Replica
	// records holds those last used, by key, as they are stored. Only a leader's reader has it.
	records  *cache.Cache
	oversize *oversize
}

func (m *machine) Read(env shard.Replica) shard.Reader { return reader{machine: m, env: env} }

func (r reader) Read(req *shard.Request) bool {
	switch op := req.Op.(type) {
	case *wire.Request_Fetch:
		return r.fetchForToken(req, op.Fetch)
	case *wire.Request_Get, *wire.Request_Read, *wire.Request_Scan:
		if req.AnyReplica && r.table != nil {
			r.serve(req)
			return true
		}
	}
	return false
}

func (r reader) serve(req *shard.Request) {
	r.env.Barrier(req, func() {
		if r.table.Dropping {
			req.Fail(r.dropped())
			return
		}
		switch op := req.Op.(type) {
		case *wire.Request_Get:
			r.get(req, op.Get)
		case *wire.Request_Read:
			r.readMany(req, op.Read)
		case *wire.Request_Scan:
			r.page(req, op.Scan)
		}
	})
}

func (r reader) reply(req *shard.Request, reply *wire.Reply) {
	reply.Follower = r.records == nil
	req.Reply(reply)
}

func (m *machine) dropped() *api.Error {
	return api.Errorf(api.Error_SHARD_GONE, "table %q has been dropped", m.table.Name)
}

// owns refuses a key that a client has routed wrongly.
func (r reader) owns(key []byte, err error) *api.Error {
	if err != nil {
		return shard.AsError(err)
	}
	if schema.RecordShard(r.table, key) != r.id {
		return api.Errorf(api.Error_INVALID, "the key does not belong to shard %d", r.id)
	}
	return nil
}

func (r reader) get(req *shard.Request, get *api.GetRequest) {
	key, err := schema.ExactKey(r.table, get.Key)
	if err := r.owns(key, err); err != nil {
		req.Fail(err)
		return
	}
	stored := r.read(key)
	if stored.Version == 0 {
		req.Fail(r.notFound())
		return
	}
	r.reply(req, &wire.Reply{Result: &wire.Reply_Get{Get: &api.GetReply{Record: stored.Record, Version: stored.Version}}})
}

func (r reader) notFound() *api.Error {
	return api.Errorf(api.Error_NOT_FOUND, "table %q has no record with this key", r.table.Name)
}

// vouchesFor reports whether every base shard still enforces a build. None stops
// until all have logged that it is retiring, so this one's own log is enough to tell.
func (r reader) vouchesFor(build api.BuildID) bool {
	b := r.build(build)
	return b != nil && b.State != api.Index_RETIRING
}

// readMany may answer only the first keys. The caller then asks for the rest.
func (r reader) readMany(req *shard.Request, read *wire.Read) {
	// A follower answers lookups on this shard's word alone, and may never hear that its index was dropped.
	if read.Build != 0 && !r.vouchesFor(read.Build) {
		req.Fail(api.Errorf(api.Error_UNAVAILABLE, "the index has been dropped or replaced"))
		return
	}
	r.reply(req, &wire.Reply{Result: &wire.Reply_Read{Read: r.readKeys(read)}})
}

// readKeys returns the records, or only how much room each needs if the read has too little.
func (r reader) readKeys(read *wire.Read) *wire.ReadReply {
	if r.oversize.overflows(read) {
		return &wire.ReadReply{Lsn: r.state.Lsn, RecordBytes: uint32(r.oversize.bytes)}
	}
	reply, size, largest, room := &wire.ReadReply{Lsn: r.state.Lsn}, 0, 0, roomOf(read)
	for _, key := range read.Keys {
		stored := r.read(key)
		reply.Records = append(reply.Records, stored.Record)
		reply.Versions = append(reply.Versions, stored.Version)
		size += len(stored.Record)
		largest = max(largest, len(stored.Record))
		if room > 0 && size > room {
			if len(stored.Record) > room {
				r.oversize.note(key, len(stored.Record))
			}
			return &wire.ReadReply{Lsn: r.state.Lsn, RecordBytes: uint32(largest)}
		}
		if size > maxReplyBytes {
			break
		}
	}
	return reply
}

func (r reader) page(req *shard.Request, scan *api.ScanRequest) {
	var from, last []byte
	if len(scan.Cursor) > 0 {
		from = append(bytes.Clone(scan.Cursor), 0)
	}
	reply, size, limit := &api.ScanReply{}, 0, schema.PageLimit(scan.Limit)
	r.scanRecords(from, func(key []byte, stored *wire.Stored) bool {
		if len(reply.Records) == limit || size > maxReplyBytes {
			reply.Cursor = last
			return false
		}
		reply.Records = append(reply.Records, bytes.Clone(stored.Record))
		reply.Versions = append(reply.Versions, stored.Version)
		last = append(last[:0], key...)
		size += len(stored.Record)
		return true
	})
	r.reply(req, &wire.Reply{Result: &wire.Reply_Scan{Scan: reply}})
}
