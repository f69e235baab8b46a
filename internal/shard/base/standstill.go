package base

import (
	"bytes"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base/locks"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A leader that cannot commit still reads the records that no undecided command changes, and no hidden change (invalidate.go).
// It logs nothing, grants no lease and tells no index shard anything else.

type standstill struct {
	reads
	// through is an LSN that no undecided command can pass, and so one at which the other records are as they are now.
	through api.LSN
}

// ReadBeside makes a base shard a shard.Standstill. An era that is due or unreconciled needs commits before any answer.
func (m *machine) ReadBeside(term shard.Term, undecided [][]byte) shard.StandstillReader {
	if m.table == nil || m.table.Dropping || m.table.Restoring || m.sealed || m.state.EraDue {
		return nil
	}
	if m.state.Unreconciled || m.unchecked(term.View()) || shard.GiveUpCount(term.Number()) > shard.GiveUpCount(m.state.Resolved.GetTerm()) {
		return nil
	}
	s := &standstill{through: m.state.Lsn + termLSNs*api.LSN(term.Number()-m.state.WrittenIn) + api.LSN(len(undecided))}
	s.reads = reads{cachedRecords: &cachedRecords{machine: m}, term: term, locks: &locks.Table{}, send: s.reply}
	for _, command := range undecided {
		var c wire.BaseCommand
		switch wire.MustDecode(&c, command); {
		case c.Commit.GetOp() != wire.Commit_ABORT:
			s.refuseKey(c.Commit.Key)
		case c.Txn != nil:
			for _, part := range slices.Concat(c.Txn.Prepare.GetParts(), c.Txn.Commit.GetParts()) {
				s.refuseKey(part.Key)
			}
		case c.Commit != nil, isUpkeep(&c), c.Resumption != nil && c.Resumption.Era == 0:
			// These change no answer.
		default:
			return nil
		}
	}
	m.scanChanges(max(m.state.Revealed, m.state.Trimmed), func(e *wire.Mutation) {
		if e.Invalidates {
			s.refuseKey(e.Key[e.RecordAt:])
		}
	})
	return s
}

// refuseKey keeps a record from being read for as long as the standstill lasts.
func (s *standstill) refuseKey(key []byte) {
	g := &locks.Guard{Key: bytes.Clone(key)}
	s.locks.Restore(g)
	s.locks.MarkUndecided(g)
}

func (s *standstill) Takes(req *shard.Request) bool {
	switch req.Op.(type) {
	case *wire.Request_Get, *wire.Request_Read, *wire.Request_Scan, *wire.Request_Query:
		return !s.term.MayHaveForgotten(s.state.LoggedVector)
	}
	return false
}

func (s *standstill) Answer(req *shard.Request) {
	switch {
	case req.GetRead().GetTokenLsn() > s.state.Lsn:
		req.Fail(s.refusal())
	case req.Answered():
	case s.table.Dropping || s.disowned(s.term.View()):
		req.Fail(s.gone())
	default:
		// Commands may be applied between two answers, and no cache would hear of it.
		*s.cachedRecords = newCachedRecords(s.machine, nil)
		s.answer(req)
	}
}

// reply sends an answer that was just read, unless it shows an undecided record.
func (s *standstill) reply(req *shard.Request, reply *wire.Reply, shows locks.Shows) {
	if len(s.locks.Undecided(shows)) > 0 || s.ledger.Changes(shows) {
		req.Fail(s.refusal())
		return
	}
	if read := reply.GetRead(); read != nil {
		read.Lsn = s.through
	}
	req.Reply(reply)
}

func (s *standstill) refusal() *api.Error {
	return api.Errorf(api.Error_UNAVAILABLE, "shard %d cannot decide its last writes until another of its replicas is up to date: see `ledgerline status`", s.id)
}
