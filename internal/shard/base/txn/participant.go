package txn

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/shard/base/locks"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// maxBranches bounds a shard's branches, and so what its ledger holds.
	maxBranches = 2048
	// A branch that has heard nothing from its home for this long asks whether it has been aborted.
	inquireAfter = 100 * time.Millisecond
)

// Participant has one leader's branches, those of the transactions whose home it is included.
type Participant struct {
	term   shard.Term
	store  Store
	ledger *Ledger
	locks  *locks.Table

	branches map[id]*branch
	// guests has the branches of other homes, oldest first, and some that have ended. It is empty unless a round
	// of inquiries is due.
	guests []*branch
	// preparing counts the prepares that have been proposed and not yet applied.
	preparing int
	// commitTime is a moving average of how long those take.
	commitTime time.Duration

	// resumed is the wait whose read is being made again, or nil.
	resumed *wait
	quiet   []*wait
}

// NewParticipant makes the Participant of a term. It takes the latches of the branches that earlier leaders
// have prepared, so it must be called before any request is served.
func NewParticipant(term shard.Term, store Store, ledger *Ledger, table *locks.Table) *Participant {
	p := &Participant{term: term, store: store, ledger: ledger, locks: table, branches: map[id]*branch{}}
	for _, prepared := range ledger.prepared {
		prepared.waits = nil
		b := p.newBranch(&wire.TxnStep{Id: prepared.Id}, prepared.CatalogVersion)
		b.stage, b.prepared, b.work = wire.TxnStep_PREPARED, prepared, store.Inherit(prepared.TxnBranch)
		b.vote.TimeUs = prepared.TimeUs
		b.guards = make([]locks.Guard, len(prepared.Parts))
		for i, part := range prepared.Parts {
			b.guards[i] = locks.Guard{Key: part.Key, Owner: b}
			table.Restore(&b.guards[i])
		}
		b.latched = len(b.guards)
		p.addGuest(b)
	}
	return p
}

// Step answers a home that wants a branch taken to some stage. A step may come many times, and after its branch has
// ended. One that then begins the branch anew does no harm: if the transaction has committed the branch finds the
// results, and otherwise its inquiry ends it.
func (p *Participant) Step(req *shard.Request, step *wire.TxnStep) {
	if p.branches[idOf(step.Id)] == nil || len(step.Released) > 0 {
		step = step.CloneVT() // The branch outlives the request.
	}
	p.step(req, step, guest, func(vote *wire.TxnVote, err *api.Error) { reply(req, vote, err) })
}

func reply(req *shard.Request, vote *wire.TxnVote, err *api.Error) {
	if err != nil {
		req.Fail(err)
	} else {
		req.Reply(&wire.Reply{Result: &wire.Reply_TxnVote{TxnVote: vote}})
	}
}

// role is what a branch is to its transaction.
type role int

const (
	guest role = iota // its home is another shard
	local             // this shard is its home
	last              // this shard is its home, and all the other branches have their latches
)

// voter takes a branch's vote, or the reason why there is none.
type voter func(*wire.TxnVote, *api.Error)

func gaveWay() *wire.TxnVote { return &wire.TxnVote{Retreat: wire.TxnVote_GAVE_WAY} }

func (p *Participant) step(req *shard.Request, step *wire.TxnStep, as role, answer voter) {
	b := p.branches[idOf(step.Id)]
	switch {
	case step.Branch != 0 && (b == nil || b.vote.Branch != step.Branch):
		answer(gaveWay(), nil)
		return
	case b != nil:
	case len(p.branches) >= maxBranches:
		answer(nil, shard.Overloaded(p.term, cause.Write, cause.ShardTransactions, "a shard has too many transactions under way"))
		return
	default:
		b = p.newBranch(step, req.CatalogVersion)
		b.role, b.req.Account, b.req.Memory = as, req.Account, req.Memory
		if as == guest {
			p.addGuest(b)
		}
	}
	b.pursue(step, answer)
}

// Resolve answers a home that ends a branch.
func (p *Participant) Resolve(req *shard.Request, r *wire.TxnResolution) {
	p.resolve(req, r.CloneVT(), func(vote *wire.TxnVote, err *api.Error) { reply(req, vote, err) })
}

func (p *Participant) resolve(req *shard.Request, r *wire.TxnResolution, answer voter) {
	b := p.branches[idOf(r.Id)]
	if r.Commit && b != nil && b.prepared != nil {
		b.voters = append(b.voters, answer)
		b.resolve(r)
		return
	}
	vote := &wire.TxnVote{}
	if r.Confirm != 0 && (b == nil || b.vote.Branch != r.Confirm) {
		vote = gaveWay()
	}
	// A seal waits only for prepared branches. A get's latches outlast it, but keep nobody out of the children.
	if r.Confirm != 0 && !p.store.Serves() {
		vote = gaveWay()
	}
	p.abort(r.Id)
	if !r.Commit && r.Confirm == 0 {
		answer(vote, nil)
		return
	}
	// A leader that has been replaced may lack a prepared branch, and its latches have kept nobody out.
	p.term.Barrier(req, func() { answer(vote, nil) })
}

func (p *Participant) abort(t *wire.TxnID) {
	if b := p.branches[idOf(t)]; b != nil {
		b.abort()
	}
}

func (p *Participant) addGuest(b *branch) {
	if p.guests = append(p.guests, b); len(p.guests) == 1 {
		p.term.After(inquireAfter/2, p.inquireAll)
	}
}

// inquireAll is what frees the latches of a transaction whose home has died, or whose abort was lost.
func (p *Participant) inquireAll() {
	p.guests = slices.DeleteFunc(p.guests, (*branch).ended)
	if len(p.guests) == 0 {
		return
	}
	p.term.After(inquireAfter/2, p.inquireAll)
	for _, b := range p.guests {
		if b.prepared != nil {
			b.prepared.waits = slices.DeleteFunc(b.prepared.waits, (*wait).over)
		}
		if !b.ended() && !b.inquiring && !b.resolving && p.term.Now() >= b.heardAt+inquireAfter {
			p.inquire(b)
		}
	}
	p.quiet = slices.DeleteFunc(p.quiet, (*wait).over)
}

// inquire learns only of an abort. The home delivers a commit unasked, until it has been applied.
func (p *Participant) inquire(b *branch) {
	t := b.step.Id
	if gone(p.term.View(), t.Home, b.catalogVersion) {
		b.abort()
		return
	}
	b.inquiring = true
	ask := &wire.Request{CatalogVersion: b.catalogVersion, Op: &wire.Request_TxnInquiry{TxnInquiry: t}}
	p.term.Call(t.Home, ask, callTimeout, func(reply *wire.Reply) {
		b.inquiring, b.heardAt = false, p.term.Now()
		// Until it has proposed its prepare, a branch may give up without its home's decision.
		if reply.GetTxnAborted() || reply.Error != nil && b.prepared == nil && !b.preparing {
			b.abort()
		}
	})
}
