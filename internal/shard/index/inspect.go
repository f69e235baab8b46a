package index

import (
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// inspectRows is how many entries one answer to a scan has.
const inspectRows = 512

// inspect shows entries as they are stored, with no check against their records.
func (l *leader) inspect(req *shard.Request, ask *wire.Inspect) {
	if err := l.refusal(l.term.View()); err != nil {
		req.Fail(err)
		return
	}
	var after plan
	if len(ask.Keys) > 0 {
		after.positions = []token.Position{{Shard: ask.Source, LSN: ask.Lsn}}
	}
	l.whenReached(req, after, func() {
		// An empty command is applied after all that queries have been shown, and confirms this leader.
		l.indexer.logTaken()
		l.propose(&wire.IndexCommand{}, func(any) { req.Reply(&wire.Reply{Result: &wire.Reply_Inspect{Inspect: l.digests(ask)}}) })
	})
}

func (m *machine) digests(ask *wire.Inspect) *wire.InspectReply {
	reply, size := &wire.InspectReply{}, 0
	add := func(e entry) {
		reply.Entries, size = append(reply.Entries, &wire.Digest{
			Shard: m.id, Key: e.key, RecordAt: uint32(e.recordAt), Fields: schema.Hash(e.fields), Version: e.version,
		}), size+len(e.fields)
	}
	for _, key := range ask.Keys {
		if stored := m.space.Get(entryKey(nil, key)); stored != nil {
			add(decodeEntry(key, stored))
		}
	}
	if len(ask.Keys) == 0 {
		m.scanEntries(ask.From, nil, false, func(e entry) bool {
			if len(reply.Entries) == inspectRows || size > maxPageBytes {
				reply.Next = e.key
				return false
			}
			add(e)
			return true
		})
	}
	return reply
}
