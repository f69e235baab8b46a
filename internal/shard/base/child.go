package base

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A child begins empty, and goes in rounds: it pulls from all its parents (parent.go), and logs their answers together with its
// new progress. So a crash on either side costs one round. It has no definition, and takes no write, until it has every parent's last row.

// A round in which a pull has failed is followed by this pause.
const pullRetry = 20 * time.Millisecond

// child leads a shard that was still being filled when its term began, or may have been.
type child struct {
	*machine
	term shard.Term
	// serving takes over once the shard has a definition. Requests wait in early until then.
	serving *leader
	early   []*shard.Request

	busy bool // a round is under way, or the table's drop is being logged
	// caughtUp says that in the last round every parent sent all that it had.
	caughtUp bool
	pulls    map[api.ShardID]*pulling
	// So many of the last rounds in a row were long (pulls.go).
	longRounds int
}

func newChild(m *machine, term shard.Term) *child {
	c := &child{machine: m, term: term, pulls: map[api.ShardID]*pulling{}}
	c.Tick()
	return c
}

func (c *child) Serve(req *shard.Request) {
	if c.serving != nil {
		c.serving.Serve(req)
	} else if req.GetListPending() != nil {
		req.Reply(&wire.Reply{}) // It has no attempts to list.
	} else if !c.readEarly(req) {
		c.early = append(c.early, req)
	}
}

func (c *child) Prefetch(req *shard.Request) func(kv.Reader) {
	if c.serving != nil {
		return c.serving.Prefetch(req)
	}
	return nil
}

func (c *child) Report(r *wire.Report) {
	if c.serving != nil {
		c.serving.Report(r)
	} else {
		r.Base = &wire.BaseReport{Rows: c.state.Rows, CaughtUp: c.caughtUp}
		c.reportStall(r.Base)
	}
}

func (c *child) Tick() {
	if c.serving != nil {
		c.serving.Tick()
		return
	}
	c.early = slices.DeleteFunc(c.early, (*shard.Request).Answered)
	if !c.busy {
		c.next()
	}
}

// next takes the shard one step further. It does nothing if its step has been cancelled. A copy goes at a small, steady
// pace, but never more slowly than its parents' writes require: the busiest shard is the one that most needs to be split.
func (c *child) next() {
	view := c.term.View()
	listed := view.Shard(c.id)
	table := view.Table(listed.GetTable())
	step := topology.ChildIn(table, c.id)
	c.busy = true
	switch {
	case c.table != nil, listed != nil && !listed.Child:
		c.serve()
	// After the cutover a backup can read the records only here, so it has the child finish.
	case table.GetDropping() && (!table.KeptForBackups || step.GetCutover() == 0):
		c.term.Propose(wire.Encode(&wire.BaseCommand{Define: table}), func(any) { c.next() })
	// After the cutover little is left to copy, and nobody else can serve the records, so that may use the reserve.
	case step == nil, step.Cutover == 0 && c.term.FullDisk() != nil:
		c.busy = false
	case c.caughtUp || step.Cutover != 0 || slices.ContainsFunc(c.state.Copies, func(from *wire.Copy) bool { return from.Behind > 0 }):
		c.round(step, func() {})
	default:
		c.term.Schedule(cause.Copy, nil, func(finish func()) { c.round(step, finish) })
	}
}

// serve makes the leader only now. That takes itself for newly elected, and so honours every lease that the parents have granted.
func (c *child) serve() {
	failpoint.Hit("child-serving")
	c.serving = newLeader(c.machine, c.term)
	c.serveEarly()
}

// serveEarly gives the requests that wait another try.
func (c *child) serveEarly() {
	early := c.early
	c.early = nil
	for _, req := range early {
		c.Serve(req)
	}
}

func (c *child) round(step *api.ReshardStep, finish func()) {
	var answers []*wire.Pulled
	left, failed, began := 1, false, c.term.Now()
	ended := func() {
		if left--; left == 0 {
			c.endRound(answers, failed, func() {
				c.timeRound(c.term.Now() - began)
				finish()
			})
		}
	}
	for _, parent := range step.Parents {
		from := &wire.Copy{Parent: parent.Shard}
		if at := c.copyOf(parent.Shard); at >= 0 {
			from = c.state.Copies[at]
		}
		if from.Final != nil {
			continue
		}
		left++
		c.pull(from, func(reply *wire.Reply) {
			if pulled := reply.GetPulled(); pulled != nil {
				answers = append(answers, pulled)
			} else {
				failed = true
			}
			ended()
		})
	}
	ended()
}

func (c *child) endRound(answers []*wire.Pulled, failed bool, finish func()) {
	logged := func() {
		finish()
		failpoint.Hit("child-filled")
		c.serveEarly()
		c.caughtUp = !failed && !slices.ContainsFunc(answers, func(p *wire.Pulled) bool { return p.More || p.To == nil })
		if failed {
			c.term.After(pullRetry, c.next)
		} else {
			c.next()
		}
	}
	if len(answers) == 0 {
		failed = true
		logged()
		return
	}
	// If one parent has the child begin again, the others' answers follow on from rows that are about to go.
	if at := slices.IndexFunc(answers, func(p *wire.Pulled) bool { return p.To == nil }); at >= 0 {
		answers = answers[at : at+1]
	}
	left := len(answers)
	for _, p := range answers { // Each may have megabytes, so each is a command of its own.
		c.term.Propose(wire.Encode(&wire.BaseCommand{Fill: p}), func(any) {
			if left--; left == 0 {
				logged()
			}
		})
	}
}
