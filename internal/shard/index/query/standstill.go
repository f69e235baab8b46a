package query

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/index/freshness"
	"github.com/ledgerline/ledgerline/internal/shard/index/state"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A leader that cannot commit (replica/standstill.go) fetches nothing, so it has no lease and knows no lag. It answers from the stored entries
// as any leader does whose sources have yet to answer: every row is checked, and a page whose token is beyond a checkpoint is not_current.
// It denies a unique value only if no undecided command bears on that, since it then knows all of its holders.

type standstill struct{ server *Server }

// NewStandstill returns nil if the undecided commands may change more than entries, claims and spreads.
func NewStandstill(s *state.State, term shard.Term, undecided [][]byte, options Options) shard.StandstillReader {
	if !s.Defined() || !s.Validated() || term.MajorityGivenUp() {
		return nil
	}
	values, permitted := map[string]bool{}, len(s.Permitted()) > 0
	for _, command := range undecided {
		var c wire.IndexCommand
		wire.MustDecode(&c, command)
		source, _ := s.SourceOfCommand(&c)
		beginsEra := slices.ContainsFunc(c.Feed.GetEras(), func(e *wire.ShardEra) bool { return e.After >= s.Checkpoint(source) })
		switch {
		case c.Permit != wire.IndexCommand_UNCHANGED:
			permitted = true
		case beginsEra, c.Feed == nil && c.Intent == nil && c.Spread == nil && len(c.LoggedVector) == 0 && !c.RecordsMoves:
			return nil
		case c.Intent != nil:
			values[string(c.Intent.Key[:c.Intent.RecordAt])] = true
		case s.Unique():
			for _, change := range c.Feed.GetMutations() {
				values[string(change.Key[:change.RecordAt])] = true
			}
		}
	}
	server := NewLeader(s, term, &storedEntries{s, term, s.Changes()}, noHotspots{}, options)
	server.undecided, server.lacksGrants = values, permitted
	return standstill{server}
}

func (s standstill) Takes(req *shard.Request) bool {
	return queryOf(req) != nil || req.GetScan() != nil
}

func (s standstill) Answer(req *shard.Request) {
	if scan := req.GetScan(); scan != nil {
		s.server.ServeScan(req, scan)
	} else {
		s.server.Serve(req, queryOf(req))
	}
}

func queryOf(req *shard.Request) *api.QueryRequest {
	return cmp.Or(req.GetQuery(), req.GetRelay().GetQuery(), req.GetBucket().GetQuery())
}

func cannotDecide(id api.ShardID) *api.Error {
	return api.Errorf(api.Error_UNAVAILABLE, "shard %d cannot decide its last entries until another of its replicas is up to date: see `ledgerline status`", id)
}

type noHotspots struct{}

func (noHotspots) NoteReads([]byte, int) {}
func (noHotspots) Relays([]byte) uint32  { return 0 }

// storedEntries are the Entries at a standstill.
type storedEntries struct {
	*state.State
	term    shard.Term
	changes uint64 // when it began
}

func (v *storedEntries) Await(req *shard.Request, positions []token.Position, read func()) {
	if !v.Reflects(positions) {
		req.Fail(freshness.NotCurrent(v.Index.Name, freshness.Unknown, v.term.Rand()))
		return
	}
	read()
}

// Confirm refuses a page if the shard has gone on meanwhile, since nobody has told a total what moved (see NoteVisible).
func (v *storedEntries) Confirm(req *shard.Request, reply *wire.Reply) {
	if v.Changes() != v.changes {
		req.Fail(cannotDecide(v.ID))
		return
	}
	v.term.Barrier(req, func() { req.Reply(reply) })
}

func (v *storedEntries) Scan(p *schema.Plan, lo, hi []byte, visit func(state.Entry, bool) bool) {
	v.State.Scan(lo, hi, p.Descending, func(e state.Entry) bool { return visit(e, false) })
}

func (v *storedEntries) AwaitPresent(req *shard.Request, _ func()) {
	req.Fail(freshness.NotCurrent(v.Index.Name, freshness.Unknown, v.term.Rand()))
}

func (v *storedEntries) Settle(req *shard.Request, _ func()) { req.Fail(cannotDecide(v.ID)) }

func (*storedEntries) NoteBasis(*shard.Basis)     {}
func (*storedEntries) WasLeased(shard.Basis) bool { return false }
func (*storedEntries) Trusts(state.Entry) bool    { return false }
func (*storedEntries) Lag() freshness.Lag         { return freshness.Unknown }
func (*storedEntries) LacksLeases() bool          { return false }
func (*storedEntries) Expensive() bool            { return false }

func (*storedEntries) AwaitNewLease(*shard.Request, []byte, func()) {}

func (*storedEntries) Successor(e state.Entry) (state.Entry, bool) { return e, false }

// Hidden has nothing to add to a page that checks every row and reports no lag.
func (*storedEntries) Hidden(_, _ []byte) []state.Entry { return nil }

func (*storedEntries) UnloggedMoves([]byte) []*wire.Move   { return nil }
func (*storedEntries) Flush(_ *shard.Request, done func()) { done() }

func (*storedEntries) PositionsFor(_ int, awaited []token.Position) []token.Position { return awaited }
