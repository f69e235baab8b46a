package txn

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Any shard of a transaction can be its home, and each try may have another. That is safe because every part leaves
// a result under its own key, checks too. An attempt commits only while it holds all the latches and has found no
// result, so at most one ever does. For the same reason a refusal need be logged under only one of the keys.
//
// The home latches its own keys last, and holds them for one commit, where a participant holds its keys for three.
// So clients send a transaction to the shard of its busiest key.

const (
	// The pause before another attempt is random, up to a bound that doubles from firstPause to maxPause.
	firstPause, maxPause = time.Millisecond, 32 * time.Millisecond
	// A home whose catalog is older than the client's waits for so many of those pauses.
	pausesForCatalog = 3
)

// Home runs the transactions that clients send to one leader.
type Home struct {
	term  shard.Term
	shard api.ShardID
	local *Participant

	// leader and sequence make the ids of attempts.
	leader, sequence uint64
	// running has the attempts that may yet commit, by their sequence.
	running map[uint64]*attempt
	// watched has those attempts, oldest first, and some that have ended. It is empty unless a look at them is due.
	watched []*attempt
	// deciding counts the decisions that have been proposed and not yet applied.
	deciding int
	// delivered has the decisions that the next command is to forget.
	delivered  []*wire.TxnID
	forgetting bool
	// undelivered counts the resolutions that have failed at least once, and are still being sent.
	undelivered int
}

// NewHome makes the Home of a term, which goes on delivering the decisions of earlier leaders.
func NewHome(term shard.Term, id api.ShardID, leader uint64, local *Participant) *Home {
	h := &Home{term: term, shard: id, local: local, leader: leader, running: map[uint64]*attempt{}}
	for _, d := range local.ledger.decisions {
		h.deliver(d.TxnDecision, callTimeout, func([]*wire.TxnOutcome) {})
	}
	return h
}

// transaction is one request at its home.
type transaction struct {
	home *Home
	req  *shard.Request
	// One of these is set. It is the transaction's own copy, since a branch may outlive the request.
	writes *api.TransactRequest
	gets   *api.TransactGetRequest

	// job is as in wire.TxnStep.
	job                uint64
	attempts, timeouts int
	// timeForSize is added to the time of each round.
	timeForSize time.Duration
	// inRounds says that every branch must be evaluated, one after another, before any goes further.
	inRounds bool
	// committed says that some attempt is known to have committed. A further one only collects the results.
	committed bool
	// contended is as in api.TransactReply.
	contended bool
	// setback is why the last attempt failed, unless it only gave way.
	setback *api.Error
}

// Serve takes a client's transaction, or transactional get.
func (h *Home) Serve(req *shard.Request) {
	t := &transaction{home: h, req: req, writes: req.GetTransact().CloneVT(), gets: req.GetTransactGet().CloneVT()}
	if t.writes != nil && len(t.writes.RequestId) == 0 {
		req.Fail(api.Errorf(api.Error_INVALID, "a transaction that is sent to a shard needs a request id"))
		return
	}
	req.Late = t.late
	t.timeForSize = min(time.Duration(t.writes.SizeVT())*timePerByte, maxTimeForSize).Truncate(roundTimeout)
	t.try()
}

func (t *transaction) late() *api.Error {
	if t.setback != nil {
		return api.Errorf(api.Error_UNAVAILABLE, "the transaction could not be made in time: %s", t.setback.Message)
	}
	const text = "the transaction could not be made in time, since its records are busy or one of their shards is slow; " +
		"try again"
	return api.Errorf(api.Error_UNAVAILABLE, text)
}

// try makes an attempt. Each finds the shards anew, since some may have been split or merged.
func (t *transaction) try() {
	if t.req.Answered() {
		return
	}
	view := t.home.term.View()
	if view.Version < t.req.CatalogVersion && t.attempts < pausesForCatalog {
		t.attempts++
		t.again(nil) // The node is about to hear what the client has.
		return
	}
	var places []schema.Place
	var refusal *api.Error
	if t.writes != nil {
		places, refusal = schema.PlaceWrites(view.ServingTable, t.writes)
	} else {
		places, refusal = schema.PlaceGets(view.ServingTable, t.gets)
	}
	switch {
	case refusal.GetCode() == api.Error_INVALID && view.Version >= t.req.CatalogVersion:
		t.fail(refusal)
	case refusal != nil: // Only the catalog can say that a table does not exist.
		t.fail(api.Errorf(api.Error_SHARD_GONE, "%s", refusal.Message))
	case !slices.ContainsFunc(places, func(p schema.Place) bool { return p.Shard == t.home.shard }):
		t.fail(api.Errorf(api.Error_SHARD_GONE, "shard %d has none of the transaction's records", t.home.shard))
	default:
		t.attempts++
		t.begin(t.sitesOf(places))
	}
}

// sitesOf divides the parts among their shards. The home's site comes last.
func (t *transaction) sitesOf(places []schema.Place) []*site {
	sites := []*site{{shard: t.home.shard}}
	for i, place := range places {
		at := slices.IndexFunc(sites, func(s *site) bool { return s.shard == place.Shard })
		if at < 0 {
			at, sites = len(sites), append(sites, &site{shard: place.Shard})
		}
		part := &wire.TxnPart{Item: uint32(i), Key: place.Key}
		for j, other := range t.writes.GetWrites() {
			if j == i {
				part.Write = other
			} else if places[j].Table == place.Table && other.Op != api.WriteRequest_CHECK {
				part.SharesTable = true
			}
		}
		sites[at].table, sites[at].parts = place.Table.Id, append(sites[at].parts, part)
	}
	for _, s := range sites {
		slices.SortFunc(s.parts, func(a, b *wire.TxnPart) int { return bytes.Compare(a.Key, b.Key) })
	}
	slices.Reverse(sites)
	return sites
}

// again makes another attempt after a pause.
func (t *transaction) again(setback *api.Error) {
	t.setback = setback
	bound := min(firstPause<<min(t.attempts, 8), maxPause)
	t.home.term.After(bound/2+time.Duration(t.home.term.Rand().Int64N(int64(bound/2))), t.try)
}

// fail gives a refusal that no log has.
func (t *transaction) fail(refusal *api.Error) {
	if t.committed {
		refusal = refusal.InDoubt()
	}
	t.req.Fail(refusal)
}

// noteCommitted sees to it that the caller is never told that nothing was written.
func (t *transaction) noteCommitted() { t.committed, t.req.Proposed, t.inRounds = true, true, true }

// succeed answers a transaction that has committed. Some results may be missing, since a participant's new leader has
// none in memory, or an answer was lost. Another attempt then finds them all under their keys.
func (t *transaction) succeed(outcomes []*wire.TxnOutcome) {
	results := make([]*api.WriteReply, len(t.writes.Writes))
	for _, o := range outcomes {
		results[o.Item] = o.Result
	}
	for i, w := range t.writes.Writes { // A promoted standby has no result for a check of the other cluster.
		if results[i] == nil && w.Op == api.WriteRequest_CHECK {
			results[i] = &api.WriteReply{}
		}
	}
	if slices.Contains(results, nil) {
		t.again(nil)
		return
	}
	reply := &api.TransactReply{Results: results, Contended: t.contended}
	t.req.Reply(&wire.Reply{Result: &wire.Reply_Transact{Transact: reply}})
}

// answerGets answers a transactional get.
func (t *transaction) answerGets(outcomes []*wire.TxnOutcome) {
	results, size := make([]*api.GetResult, len(t.gets.Gets)), 0
	for _, o := range outcomes {
		refusal := o.Refusal
		if size += len(o.Result.GetRecord()); size > schema.MaxTransactionBytes {
			refusal = tooLarge("records pass %d MiB", schema.MaxTransactionBytes>>20)
		}
		switch refusal.GetCode() {
		case api.Error_UNSPECIFIED:
			results[o.Item] = &api.GetResult{Reply: &api.GetReply{Record: o.Result.Record, Version: o.Result.Version}}
		case api.Error_NOT_FOUND:
			results[o.Item] = &api.GetResult{Error: refusal}
		default:
			t.fail(refusal.OfPart(int(o.Item)))
			return
		}
	}
	t.req.Reply(&wire.Reply{Result: &wire.Reply_TransactGet{TransactGet: &api.TransactGetReply{Results: results}}})
}

// refusalOf returns the refusal of a whole transaction, given its outcomes in the order of their parts.
// It returns nil if none is refused.
func refusalOf(outcomes []*wire.TxnOutcome) *api.Error {
	var refusals []*api.Error
	for _, o := range outcomes {
		switch {
		case o.Refusal == nil:
		case o.Refusal.Item != nil: // An earlier try has logged it as it is.
			return o.Refusal
		default:
			refusals = append(refusals, o.Refusal.OfPart(int(o.Item)))
		}
	}
	if len(refusals) == 0 {
		return nil
	}
	slices.SortStableFunc(refusals, func(a, b *api.Error) int { return cmp.Compare(rankOf(a), rankOf(b)) })
	first := refusals[0]
	if rankOf(first) == ofRecords {
		first.Others = slices.DeleteFunc(refusals[1:], func(e *api.Error) bool { return rankOf(e) != ofRecords })
	}
	return first
}

// maxLoggedBytes bounds the records of a refusal that is logged, which every replica keeps for minutes.
// Every cancellation of an invocation is logged, so those get far less, or small calls could fill the disk.
const maxLoggedBytes, maxLoggedBytesOfInvocation = 1 << 20, 1 << 10

// asLogged returns what later tries get of a refusal. A record that is left out leaves its version, by which callers can tell.
func asLogged(refusal *api.Error, room int) *api.Error {
	logged, size := refusal.CloneVT(), 0
	for _, e := range logged.WithOthers() {
		if size += len(e.Record); size > room {
			e.Record = nil
		}
	}
	return logged
}

// A transaction with several refusals gets one of the first of these kinds.
const (
	// The request id has been used for something else, or its time is wrong. What the other parts
	// have found then says nothing, since another try may have committed.
	ofRequestID = iota
	// The refusal is an answer, which holds for every try once it has been logged.
	ofRecords
	// Another try may fare better.
	passing
)

func rankOf(refusal *api.Error) int {
	switch {
	case refusal.Reason == api.Error_ID_REUSED || refusal.ClusterTimeMs != 0:
		return ofRequestID
	case refusal.Final():
		return ofRecords
	}
	return passing
}
