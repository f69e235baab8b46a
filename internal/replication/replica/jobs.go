package replica

import (
	"slices"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
)

func (e env) Schedule(class cause.Class, req *shard.Request, job func(finish func())) {
	lane := e.r.set.Lane
	run := func(finish func()) {
		switch {
		case !e.resume():
			finish()
		case req == nil:
			e.r.guard(func() { job(finish) })
		default:
			e.Charge(req, func() { job(finish) })
		}
	}
	if req == nil {
		lane.Schedule(class, 0, nil, run)
	} else {
		lane.Schedule(class, req.Account, req, run)
	}
}

// Schedule frees the places of a term's jobs when that ends. It holds them back during a dispute, since what a backfill
// had read would outlast the state's rebuild. A piece of a lookup or a write needs neither.
func (t *term) Schedule(class cause.Class, req *shard.Request, job func(finish func())) {
	if class == cause.Lookup || class == cause.Write {
		t.env.Schedule(class, req, job)
		return
	}
	t.env.Schedule(class, req, func(finish func()) {
		if t.r.disputed() {
			finish()
			t.After(disputePause, func() { t.Schedule(class, req, job) })
			return
		}
		t.jobs = append(t.jobs, &finish)
		job(func() {
			t.jobs = slices.DeleteFunc(t.jobs, func(f *func()) bool { return f == &finish })
			finish()
		})
	})
}

// Allowance also heeds the followers. A majority commits without the slowest one, so nothing else would keep a build from
// burying a node that only follows, until that refuses the writes of the other shards which it leads.
// A node that is sick leads nothing, and is not waited for.
func (e env) Allowance(class cause.Class, account uint64) float64 {
	share := e.r.set.Lane.Allowance(class, account)
	if class != cause.Bulk {
		return share
	}
	for _, voter := range e.r.applied.Group.GetVoters() {
		if peer := e.r.set.Peer(voter.Node); peer.Strained && !peer.Down && !peer.Sick {
			return sched.LeastShare
		}
	}
	return share
}

func (e env) LaneLoad() float64 { return e.r.set.Lane.Load() }
