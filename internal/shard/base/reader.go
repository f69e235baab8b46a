package base

import (
	"bytes"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base/locks"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A reply of many records ends with the one that passes this size.
const maxReplyBytes = 1 << 20

// A page's read keeps other pages from its table's gate (sched/gate.go) until it is answered. So one that waits for a record for
// longer than a healthy transaction takes says so, and is sent again without that hold.
const yieldAfter = 20 * time.Millisecond

// follower serves only the fetches of token holders.
type follower struct{ *machine }

func (m *machine) Read(shard.Replica) shard.Reader { return follower{m} }

func (f follower) Read(req *shard.Request) bool {
	return req.GetFetch() != nil && f.fetchForToken(req, req.GetFetch())
}

// reads answers gets, reads of many keys, and pages (page.go). Both a leader and a standstill have one. They differ in
// what they do with an answer that shows a change which is not yet settled.
type reads struct {
	*cachedRecords
	term  shard.Term
	locks *locks.Table
	// send is given each answer as soon as it has been read, with a test of whether it shows a record.
	send func(req *shard.Request, reply *wire.Reply, shows locks.Shows)
}

// serveRead may read some time after its barrier. What it then finds was committed, and so was current at some instant of the call.
func (l *leader) serveRead(req *shard.Request) {
	l.term.Barrier(req, func() {
		if !req.Bulk() {
			l.term.Share(req, func() { l.answerRead(req) })
			return
		}
		// In the fair queue of reads, a caller's lookups would wait behind all of its pages.
		l.term.Schedule(req.Class(), req, func(finish func()) {
			l.answerRead(req)
			finish()
		})
	})
}

// answerRead looks again whether the shard is closed, since a seal may have been logged while the read was queued.
func (l *leader) answerRead(req *shard.Request) {
	if req.Answered() {
		return
	}
	if l.closed() {
		req.Fail(l.gone())
		return
	}
	if req.GetQuery() != nil && !l.state.RecordsMoves && l.mayUse(version.ExactWalks) {
		l.beginRecordingMoves()
		l.term.After(beginMovesPause, func() { l.answerRead(req) })
		return
	}
	l.reads.answer(req)
}

// replyOnceRevealed sends an answer that was just read, as soon as none of the changes that it shows is hidden.
// Every answer that shows records leaves through here.
func (l *leader) replyOnceRevealed(req *shard.Request, reply *wire.Reply, shows locks.Shows) {
	req.Timeline.Await(shard.AwaitsRecord, l.term)
	switch {
	case !l.txns.Quiet() && req.GetChanges() == nil && l.txns.DelaysRead(req, shows, func() { l.answerRead(req) }):
		// The answer may be out of date, and is read again. A change feed stops short of prepared branches instead.
	case l.locks.HoldBack(req, reply, shows):
		req.Reserve(l.term.Rand(), reply.SizeVT()) // If there is no room to keep the answer, this refuses the request.
	default:
		req.Reply(reply)
	}
	if req.GetRead().GetYields() && !req.Answered() {
		l.term.After(yieldAfter, func() {
			if !req.Answered() {
				req.Reply(&wire.Reply{Result: &wire.Reply_Read{Read: &wire.ReadReply{Lsn: l.state.Lsn, Held: true}}})
			}
		})
	}
}

func (r *reads) answer(req *shard.Request) {
	switch op := req.Op.(type) {
	case *wire.Request_Get:
		r.get(req, op.Get)
	case *wire.Request_Read:
		r.readMany(req, op.Read)
	case *wire.Request_Scan:
		if op.Scan.GetFollow() != nil {
			r.follow(req, op.Scan)
		} else {
			r.scan(req, op.Scan)
		}
	case *wire.Request_Query:
		r.query(req)
	}
}

// gone is the refusal of a shard that has logged a seal. It has the caller read the catalog again.
func (m *machine) gone() *api.Error {
	if m.table.Dropping {
		return api.Errorf(api.Error_SHARD_GONE, "table %q has been dropped", m.table.Name)
	}
	return api.Errorf(api.Error_SHARD_GONE, "shard %d of table %q has been split or merged; try again", m.id, m.table.Name)
}

// owns refuses a key that a client has routed wrongly.
func (m *machine) owns(key []byte, err error) *api.Error {
	if err != nil {
		return shard.AsError(err)
	}
	if hash := schema.RecordHash(m.table, key); m.sealed || hash < m.firstHash || hash > m.lastHash {
		return api.Errorf(api.Error_INVALID, "the key does not belong to shard %d", m.id)
	}
	return nil
}

func (r *reads) get(req *shard.Request, get *api.GetRequest) {
	key, err := schema.ExactKey(r.table, get.Key)
	if err := r.owns(key, err); err != nil {
		req.Fail(err)
		return
	}
	if err := r.withheldAny(key); err != nil {
		req.Fail(err)
		return
	}
	r.send(req, replyToGet(r.table, r.read(key)), func(changed []byte) bool { return bytes.Equal(changed, key) })
}

// withheldAny says why nobody may see or change one of the records that some keys have now, or is nil.
func (r *reads) withheldAny(keys ...[]byte) *api.Error {
	if !r.locks.Withholds() {
		return nil
	}
	for _, key := range keys {
		if err := r.locks.Withheld(key, r.read(key).Record); err != nil {
			return err
		}
	}
	return nil
}

func replyToGet(table *api.Table, stored *wire.Stored) *wire.Reply {
	if stored.Version == 0 {
		return &wire.Reply{Error: notFound(table)}
	}
	return &wire.Reply{Result: &wire.Reply_Get{Get: &api.GetReply{Record: stored.Record, Version: stored.Version}}}
}

func notFound(table *api.Table) *api.Error {
	return api.Errorf(api.Error_NOT_FOUND, "table %q has no record with this key", table.Name)
}

// isEnforced reports whether every base shard still enforces a build. None stops
// until all have logged that it is retiring, so this one's own log is enough to tell.
func (m *machine) isEnforced(build api.BuildID) bool {
	b := m.build(build)
	return b != nil && b.State != api.Index_RETIRING
}

// readMany may answer only the first keys. The caller then asks for the rest.
func (r *reads) readMany(req *shard.Request, read *wire.Read) {
	// A follower answers lookups by this shard's reply alone, and may never hear that its index was dropped.
	if read.Build != 0 && !r.isEnforced(read.Build) {
		req.Fail(api.Errorf(api.Error_UNAVAILABLE, "the index has been dropped or replaced"))
		return
	}
	if err := r.lostWrite(read); err != nil {
		req.Fail(err)
		return
	}
	if err := r.withheldAny(read.Keys...); err != nil {
		req.Fail(err)
		return
	}
	r.send(req, &wire.Reply{Result: &wire.Reply_Read{Read: readKeys(read, r.state.Lsn, r.read, &r.oversize)}}, func(changed []byte) bool {
		return slices.ContainsFunc(read.Keys, func(key []byte) bool { return bytes.Equal(changed, key) })
	})
}

// readKeys returns the records, or only how much room each needs if the read has too little.
func readKeys(read *wire.Read, lsn api.LSN, record func(key []byte) *wire.Stored, large *oversize) *wire.ReadReply {
	if large.overflows(read) {
		return &wire.ReadReply{Lsn: lsn, RecordBytes: uint32(large.bytes)}
	}
	reply, size, largest, room := &wire.ReadReply{Lsn: lsn}, 0, 0, roomOf(read)
	for _, key := range read.Keys {
		stored := record(key)
		reply.Records = append(reply.Records, stored.Record)
		reply.Versions = append(reply.Versions, stored.Version)
		size += len(stored.Record)
		largest = max(largest, len(stored.Record))
		if room > 0 && size > room {
			if len(stored.Record) > room {
				large.note(key, len(stored.Record))
			}
			return &wire.ReadReply{Lsn: lsn, RecordBytes: uint32(largest)}
		}
		if size > maxReplyBytes {
			break
		}
	}
	return reply
}
