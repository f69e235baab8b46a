package base

import (
	"bytes"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A reply of many records ends with the one that passes this size.
const maxReplyBytes = 1 << 20

// follower serves only the fetches of token holders.
type follower struct{ *machine }

func (m *machine) Read(shard.Replica) shard.Reader { return follower{m} }

func (f follower) Read(req *shard.Request) bool {
	return req.GetFetch() != nil && f.fetchForToken(req, req.GetFetch())
}

// serveRead may read some time after its barrier. What it then finds was committed, and so was current at some instant of the call.
func (l *leader) serveRead(req *shard.Request) {
	l.term.Barrier(req, func() {
		l.term.Share(req, func() { l.answerRead(req) })
	})
}

func (l *leader) answerRead(req *shard.Request) {
	if req.Answered() {
		return
	}
	if l.table.Dropping {
		req.Fail(l.dropped())
		return
	}
	switch op := req.Op.(type) {
	case *wire.Request_Get:
		l.get(req, op.Get)
	case *wire.Request_Read:
		l.readMany(req, op.Read)
	case *wire.Request_Scan:
		l.page(req, op.Scan)
	}
}

func (m *machine) dropped() *api.Error {
	return api.Errorf(api.Error_SHARD_GONE, "table %q has been dropped", m.table.Name)
}

// owns refuses a key that a client has routed wrongly.
func (l *leader) owns(key []byte, err error) *api.Error {
	if err != nil {
		return shard.AsError(err)
	}
	if schema.RecordShard(l.table, key) != l.id {
		return api.Errorf(api.Error_INVALID, "the key does not belong to shard %d", l.id)
	}
	return nil
}

func (l *leader) get(req *shard.Request, get *api.GetRequest) {
	key, err := schema.ExactKey(l.table, get.Key)
	if err := l.owns(key, err); err != nil {
		req.Fail(err)
		return
	}
	if err := l.withheldAny(key); err != nil {
		req.Fail(err)
		return
	}
	reply := &wire.Reply{}
	if stored := l.read(key); stored.Version == 0 {
		reply.Error = l.notFound()
	} else {
		reply.Result = &wire.Reply_Get{Get: &api.GetReply{Record: stored.Record, Version: stored.Version}}
	}
	l.replyOnceRevealed(req, reply, func(changed []byte) bool { return bytes.Equal(changed, key) })
}

func (l *leader) notFound() *api.Error {
	return api.Errorf(api.Error_NOT_FOUND, "table %q has no record with this key", l.table.Name)
}

// vouchesFor reports whether every base shard still enforces a build. None stops
// until all have logged that it is retiring, so this one's own log is enough to tell.
func (l *leader) vouchesFor(build api.BuildID) bool {
	b := l.build(build)
	return b != nil && b.State != api.Index_RETIRING
}

// readMany may answer only the first keys. The caller then asks for the rest.
func (l *leader) readMany(req *shard.Request, read *wire.Read) {
	// A follower answers lookups on this shard's word alone, and may never hear that its index was dropped.
	if read.Build != 0 && !l.vouchesFor(read.Build) {
		req.Fail(api.Errorf(api.Error_UNAVAILABLE, "the index has been dropped or replaced"))
		return
	}
	if read.TokenLsn > l.state.Lsn || wire.EraOf(l.timelines.Eras, read.TokenLsn) != read.TokenEra {
		req.Fail(token.NoSuchWrite(l.id))
		return
	}
	if err := l.withheldAny(read.Keys...); err != nil {
		req.Fail(err)
		return
	}
	l.replyOnceRevealed(req, &wire.Reply{Result: &wire.Reply_Read{Read: l.readKeys(read)}}, func(changed []byte) bool {
		return slices.ContainsFunc(read.Keys, func(key []byte) bool { return bytes.Equal(changed, key) })
	})
}

// readKeys returns the records, or only how much room each needs if the read has too little.
func (l *leader) readKeys(read *wire.Read) *wire.ReadReply {
	if l.oversize.overflows(read) {
		return &wire.ReadReply{Lsn: l.state.Lsn, RecordBytes: uint32(l.oversize.bytes)}
	}
	reply, size, largest, room := &wire.ReadReply{Lsn: l.state.Lsn}, 0, 0, roomOf(read)
	for _, key := range read.Keys {
		stored := l.read(key)
		reply.Records = append(reply.Records, stored.Record)
		reply.Versions = append(reply.Versions, stored.Version)
		size += len(stored.Record)
		largest = max(largest, len(stored.Record))
		if room > 0 && size > room {
			if len(stored.Record) > room {
				l.oversize.note(key, len(stored.Record))
			}
			return &wire.ReadReply{Lsn: l.state.Lsn, RecordBytes: uint32(largest)}
		}
		if size > maxReplyBytes {
			break
		}
	}
	return reply
}

// prefetchPage returns the engine's reads for a page of the table, but for those of patches.
func prefetchPage(scan *api.ScanRequest) func(kv.Reader) {
	from, rows, size := append([]byte{recordPrefix}, scan.Cursor...), schema.PageLimit(scan.Limit), 0
	return func(r kv.Reader) {
		r.Scan(from, []byte{recordPrefix + 1}, false, func(_, row []byte) bool {
			rows, size = rows-1, size+len(row)
			return rows >= 0 && size <= maxReplyBytes
		})
	}
}

func (l *leader) page(req *shard.Request, scan *api.ScanRequest) {
	var from, last []byte
	var withheld *api.Error
	if len(scan.Cursor) > 0 {
		from = append(bytes.Clone(scan.Cursor), 0)
	}
	reply, size, limit := &api.ScanReply{}, 0, schema.PageLimit(scan.Limit)
	l.scanRecords(from, func(key []byte, stored *wire.Stored) bool {
		if len(reply.Records) == limit || size > maxReplyBytes {
			reply.Cursor = last
			return false
		}
		if last = append(last[:0], key...); stored.Version == 0 {
			size += hiddenRowBytes
			return true
		}
		reply.Records = append(reply.Records, bytes.Clone(stored.Record))
		reply.Versions = append(reply.Versions, stored.Version)
		size += len(stored.Record)
		withheld = l.withheld(key, stored.Record)
		return withheld == nil
	})
	if withheld != nil {
		req.Fail(withheld)
		return
	}
	l.replyOnceRevealed(req, &wire.Reply{Result: &wire.Reply_Scan{Scan: reply}}, func(changed []byte) bool {
		return bytes.Compare(changed, from) >= 0 && (reply.Cursor == nil || bytes.Compare(changed, reply.Cursor) <= 0)
	})
}
