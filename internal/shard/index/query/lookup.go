package query

import (
	"bytes"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A lookup takes a unique value's holders as hints, and reads their records. A hit needs no barrier here, since the
// base shard vouches for it wherever the hint came from. A miss does. After a barrier the value's owner is among
// its holders, so if none of those has the value, there was an instant during the call when nobody had it.
//
// All of a unique index is in its replicated state, so this is the same on a leader and on a follower.

func (s *Server) lookUp(req *shard.Request, p *schema.Plan) {
	s.findOwner(req, p, s.state.Holders(p.Value), func() {
		s.env.Barrier(req, func() {
			if err := s.state.Refusal(s.env.View()); err != nil {
				req.Fail(err)
				return
			}
			s.findOwner(req, p, s.state.Holders(p.Value), func() { s.replyWithOwner(req, nil, 0) })
		})
	})
}

// lookUpHit leaves a miss to the leader. It returns false if it can tell at once that it has one.
func (s *Server) lookUpHit(req *shard.Request, p *schema.Plan) bool {
	holders := s.state.Holders(p.Value)
	if len(holders) == 0 {
		return false
	}
	s.findOwner(req, p, holders, func() {
		req.Fail(api.Errorf(api.Error_NOT_LEADER, "only the leader of shard %d can say that there is no such record", s.state.ID))
	})
	return true
}

// findOwner answers with the holder whose record has the value, or else calls missed.
func (s *Server) findOwner(req *shard.Request, p *schema.Plan, holders []state.Holder, missed func()) {
	if len(holders) == 0 {
		missed()
		return
	}
	h := holders[0]
	// Without a barrier this replica may not have heard that the index is dropped, so the base shard must vouch for the build too.
	read := &wire.Read{Keys: [][]byte{h.RecordKey()}, Build: s.state.Index.Build}
	s.readRecords(req, s.state.SourceOf(h.RecordKey()), read, func(reply *wire.ReadReply) {
		doc, version := reply.Records[0], reply.Versions[0]
		now, indexed := s.entryOf(doc, version, h.RecordKey())
		switch {
		case !indexed || !bytes.Equal(now.Key, h.Key):
			s.findOwner(req, p, holders[1:], missed)
		case p.Accepts(doc):
			s.replyWithOwner(req, doc, version)
		default:
			s.replyWithOwner(req, nil, 0)
		}
	})
}

// replyWithOwner answers with one record, or with none if the version is 0.
func (s *Server) replyWithOwner(req *shard.Request, doc []byte, version api.LSN) {
	answer := &api.QueryReply{LagMs: new(uint32)}
	if version != 0 {
		answer.Records = [][]byte{doc}
		answer.Versions = []api.LSN{version}
	}
	s.reply(req, answer)
}
