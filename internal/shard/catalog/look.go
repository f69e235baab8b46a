package catalog

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Leaders hand over all the time, and above all a few seconds after a restart. For a moment such a shard has no leader,
// and then one that has yet to hear from its followers or its sources. That is no fault, and operators gate restarts on
// the status. So a status calls the roll again until it has seen each shard well once, or settleWithin has passed.

const (
	settleWithin = time.Second
	// replyWithin is the part of a caller's time that is left for the answer.
	replyWithin = 250 * time.Millisecond
)

// look is what a status has found. It goes only by what nodes say after it was asked for, since an operator who has
// just stopped one must not be told that all is well.
type look struct {
	// last is the census of the latest roll call.
	last census
	// well has, for each shard, the latest census in which it was well.
	well map[api.ShardID]census
}

func (l *leader) status(r *shard.Request) {
	call, until := l.roll.beginCall()
	settleBy := min(l.term.Now()+settleWithin, r.Deadline-replyWithin)
	allAnswered := func() bool { return len(l.roll.present(call)) == len(l.roll.heard) }
	found := &look{well: map[api.ShardID]census{}}
	var hear func()
	hear = func() {
		if found.last == nil || allAnswered() {
			found.add(l.machine.view, l.roll.present(call))
		}
		if l.term.Now() < settleBy && allAnswered() && found.mayImprove(l.machine.view) {
			call, _ = l.roll.beginCall()
			l.await(r, func() bool { return allAnswered() || l.term.Now() >= settleBy }, hear)
			return
		}
		l.confirm(r, func() {
			status := found.census(l.machine.view).status(l.machine.view, true)
			status.Progress = changefeed.AsOf(l.machine.view, l.machine.progress, l.term.ClusterTime())
			status.Warnings = l.warnings.all(l.machine.view, l.roll.heard)
			status.Settings = l.settingsInForce()
			l.roll.time.addToStatus(status)
			describeRole(status, l.machine.view.Role(), l.term.ClusterTime())
			answer(r, &wire.CatalogReply{Status: status})
		})
	}
	l.await(r, func() bool { return l.roll.called() && (allAnswered() || l.term.Now() >= until) }, hear)
}

func (k *look) add(view *topology.View, present census) {
	for node, heard := range present {
		heard.Reports = slices.Clone(heard.Reports) // The next heartbeat changes them in place.
		present[node] = heard
	}
	k.last = present
	for _, s := range view.Shards() {
		if present.isWell(view, s) {
			k.well[s.Id] = present
		}
	}
}

// mayImprove reports whether some shard has not been seen well, although all its nodes are up.
func (k *look) mayImprove(view *topology.View) bool {
	return slices.ContainsFunc(view.Shards(), func(s *api.Shard) bool { return k.well[s.Id] == nil && k.last.allUp(s) })
}

// census returns the latest one, but with the earlier reports of each shard that has since begun a hand-over.
func (k *look) census(view *topology.View) census {
	best := census{}
	for node, heard := range k.last {
		heard.Reports = slices.Clone(heard.Reports) // They are edited below, and k.well may hold the same census.
		best[node] = heard
	}
	for _, s := range view.Shards() {
		earlier := k.well[s.Id]
		if earlier == nil || !best.allUp(s) || best.isWell(view, s) {
			continue
		}
		for _, m := range s.Members {
			heard := best[m.Node]
			at, reported := heard.find(s.Id)
			if reported {
				heard.Reports = slices.Delete(heard.Reports, at, at+1)
			}
			if report := earlier.report(m.Node, s.Id); report != nil {
				heard.Reports = slices.Insert(heard.Reports, at, report)
			}
			best[m.Node] = heard
		}
	}
	return best
}

func (c census) allUp(s *api.Shard) bool {
	return len(s.Members) > 0 && every(s.Members, func(m *api.Member) bool { return c.up(m.Node) })
}

// isWell reports whether a shard has a leader and its healthy replicas, and knows its lag if it is of a ready index.
func (c census) isWell(view *topology.View, s *api.Shard) bool {
	_, report := c.leader(s)
	if report == nil || int(report.HealthyReplicas) < min(len(s.Members), s.WantedReplicas()) {
		return false
	}
	ready := s.Kind == api.Shard_INDEX && topology.Build(view.Table(s.Table), s.Build).GetState() == api.Index_READY
	return !ready || report.Index != nil && report.Index.LagMs != nil
}
