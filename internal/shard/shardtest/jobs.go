package shardtest

import (
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Schedule has a shard's own job wait for Rest. An account's pieces of lookups and writes run one at a time, with Rest after each.
func (e *env) Schedule(class cause.Class, req *shard.Request, job func(finish func())) {
	if class == cause.Lookup || class == cause.Write {
		e.turns = append(e.turns, req)
		e.After(0, func() { e.takeTurn(req, job) })
		return
	}
	e.After(e.Rest, func() {
		began := e.Now()
		job(func() { e.InBackground += e.Now() - began })
	})
}

func (e *env) takeTurn(req *shard.Request, job func(finish func())) {
	const patience = 20 * time.Millisecond
	leave := func(req *shard.Request) {
		at := slices.Index(e.turns, req)
		e.turns = slices.Delete(e.turns, at, at+1)
	}
	switch first := slices.IndexFunc(e.turns, func(r *shard.Request) bool { return r.Account == req.Account }); {
	case req.Answered():
		leave(req)
		job(func() {})
	case e.turns[first] != req:
		e.After(time.Millisecond, func() { e.takeTurn(req, job) })
	default:
		place := &shard.Request{Request: &wire.Request{Account: req.Account}}
		e.turns[first] = place
		finish := sync.OnceFunc(func() { e.After(e.Rest, func() { leave(place) }) })
		e.After(patience, finish)
		job(finish)
	}
}

func (e *env) Allowance(class cause.Class, _ uint64) float64 {
	if class == cause.Lookup && e.Rest > 0 {
		return sched.LeastShare
	}
	if class == cause.Copy && !e.NoClients {
		return sched.CopyShare
	}
	return 1
}

func (e *env) LaneLoad() float64 { return e.Load }
