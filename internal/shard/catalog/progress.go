package catalog

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Consumers and backups note how far they are, for people to see. A note is logged, so that one that has stopped is still shown after
// a failover. It is no object of the catalog, and so costs the other nodes nothing.

const (
	// Of each table's consumers, and of the backups, so many are remembered: those that were heard last.
	maxNoted = 64
	// Any that has been silent for so long is forgotten.
	forgetNotedAfter = 7 * 24 * time.Hour
)

func progressRow(p *api.Progress) []byte {
	return slices.Concat([]byte{progressKey}, []byte(p.Table), []byte{0}, []byte(p.Name))
}

func compareProgress(a, b *api.Progress) int { return bytes.Compare(progressRow(a), progressRow(b)) }

func (l *leader) noteProgress(r *shard.Request, told *api.Progress) {
	if l.noting == nil {
		l.noted, l.noting = l.machine.progress, map[string]int{}
	}
	switch err := schema.CheckProgress(told); {
	case err != nil:
		r.Fail(shard.AsError(err))
		return
	case told.Table != "" && l.ahead.TableNamed(told.Table).GetChanges() == nil:
		r.Fail(api.Errorf(api.Error_INVALID, "progress needs a table that has a change feed, or none"))
		return
	case l.noting[told.Table] >= maxNoted:
		r.Fail(api.Errorf(api.Error_OVERLOADED, "too many notes of progress are being logged for this table"))
		return
	}
	now := l.term.ClusterTime()
	p := &api.Progress{Table: strings.Clone(told.Table), Name: strings.Clone(told.Name), ThroughMs: told.ThroughMs, HeardMs: now.UnixMilli()}
	if p.Table != "" {
		p.LagMs = min(told.LagMs, uint64(max(p.HeardMs, 0)))
		p.ThroughMs = p.HeardMs - int64(p.LagMs)
	}
	change := &wire.CatalogChange{Progress: p}
	var fellows []*api.Progress
	for _, old := range l.noted {
		switch silent := now.Sub(time.UnixMilli(old.HeardMs)); {
		case old.Table == p.Table && old.Name == p.Name:
			if p.Table != "" && silent.Abs() < changefeed.NoteInterval/2 { // It reads through several nodes, and each has said so.
				answer(r, &wire.CatalogReply{})
				return
			}
		case silent > forgetNotedAfter && (old.Table != "" || p.Table == ""), // The last backup stays, however old, for its alert.
			old.Table != "" && l.ahead.TableNamed(old.Table).GetChanges() == nil:
			change.Forgotten = append(change.Forgotten, old)
		case old.Table == p.Table:
			fellows = append(fellows, old)
		}
	}
	slices.SortStableFunc(fellows, func(a, b *api.Progress) int { return cmp.Compare(b.HeardMs, a.HeardMs) })
	change.Forgotten = append(change.Forgotten, fellows[min(len(fellows), maxNoted-1):]...)
	l.noted = withProgress(l.noted, change)
	l.noting[p.Table]++
	l.propose(change, func() {
		if l.noting[p.Table]--; l.noting[p.Table] == 0 {
			delete(l.noting, p.Table)
		}
		answer(r, &wire.CatalogReply{})
	})
}

// withProgress returns the notes that a change leaves.
func withProgress(notes []*api.Progress, change *wire.CatalogChange) []*api.Progress {
	all := slices.Clone(notes)
	for _, p := range append(slices.Clip(change.Forgotten), change.Progress) {
		if at, found := slices.BinarySearchFunc(all, p, compareProgress); found {
			all = slices.Delete(all, at, at+1)
		}
	}
	at, _ := slices.BinarySearchFunc(all, change.Progress, compareProgress)
	return slices.Insert(all, at, change.Progress)
}

func (m *machine) keepProgress(change *wire.CatalogChange) {
	for _, p := range change.Forgotten {
		m.space.Delete(progressRow(p))
	}
	m.progress = withProgress(m.progress, change)
	m.space.Set(progressRow(change.Progress), wire.Encode(change.Progress))
}
