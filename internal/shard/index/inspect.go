package index

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/query"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// inspectRows is how many entries one answer to a scan has.
	inspectRows = 512
	// A scan meets no value that has rows only in the cache. So each of its steps also audits so many values at random.
	inspectOthers = 32
)

// inspect gives package verify the entries as they are stored, with no check against their records.
func (l *leader) inspect(req *shard.Request, ask *wire.Inspect) {
	if err := l.state.Refusal(l.term.View()); err != nil {
		// If this shard's own part is complete, the caller may have heard that the index is ready, and this node soon will.
		if err.Code == api.Error_INDEX_NOT_READY && l.state.Validated() && !l.state.Incomplete(l.term.View()) && !req.Answered() {
			l.term.After(shard.TickInterval, func() { l.inspect(req, ask) })
		} else {
			req.Fail(err)
		}
		return
	}
	l.ingest.AwaitLSN(req, ask.Source, ask.Lsn, func() { // A scan names no LSN.
		l.ingest.Flush(req, func() {
			l.term.Barrier(req, func() { req.Reply(&wire.Reply{Result: &wire.Reply_Inspect{Inspect: l.inspected(ask)}}) })
		})
	})
}

// inspected audits the cache of the values that a scan meets.
func (l *leader) inspected(ask *wire.Inspect) *wire.InspectReply {
	reply := digests(l.state, ask)
	if len(ask.Keys) > 0 {
		return reply
	}
	var values [][]byte
	for _, e := range reply.Entries {
		values = append(values, l.state.Schema.ValueOf(e.Key))
	}
	_, wrong := l.AuditCache(values, inspectOthers)
	if len(wrong) > 0 {
		l.term.Log().Error("the cached rows of some values differed from the stored ones, and have been dropped", "values", len(wrong))
	}
	if version.Has(l.term.View().Format, version.CacheAudits) {
		reply.WrongCached = wrong
	}
	return reply
}

func digests(s *state.State, ask *wire.Inspect) *wire.InspectReply {
	reply, size := &wire.InspectReply{}, 0
	add := func(e state.Entry) {
		digest := &wire.Digest{Shard: s.ID, Key: e.Key, RecordAt: uint32(e.RecordAt), Fields: s.Schema.Digest(e.Fields, e.Version), Version: e.Version}
		reply.Entries = append(reply.Entries, digest)
		size += len(e.Fields)
	}
	for _, key := range ask.Keys {
		if e, stored := s.Get(key); stored {
			add(e)
		}
	}
	if len(ask.Keys) == 0 {
		audit := s.NewAudit(ask.From)
		s.Scan(audit.From, nil, false, func(e state.Entry) bool {
			if len(reply.Entries) == inspectRows || size > query.MaxPageBytes {
				reply.Next = e.Key
				return false
			}
			add(e)
			audit.Add(e)
			return true
		})
		reply.WrongTotals = audit.End(reply.Next)
	}
	return reply
}
