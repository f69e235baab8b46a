package catalog

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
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
	maxNotedName     = 1 << 10
)

func progressRow(p *api.Progress) []byte {
	return slices.Concat([]byte{progressKey}, []byte(p.Table), []byte{0}, []byte(p.Name))
}

func compareProgress(a, b *api.Progress) int { return bytes.Compare(progressRow(a), progressRow(b)) }

func (l *leader) noteProgress(r *shard.Request, told *api.Progress) {
	if told.GetName() == "" || len(told.Name) > maxNotedName || told.Table != "" && l.ahead.TableNamed(told.Table).GetChanges() == nil {
		r.Fail(api.Errorf(api.Error_INVALID, "progress needs a name of at most %d bytes, and a table that has a change feed or none", maxNotedName))
		return
	}
	now := l.term.ClusterTime()
	p := &api.Progress{Table: told.Table, Name: told.Name, ThroughMs: told.ThroughMs, HeardMs: now.UnixMilli()}
	if p.Table != "" {
		p.LagMs = min(told.LagMs, uint64(max(p.HeardMs, 0)))
		p.ThroughMs = p.HeardMs - int64(p.LagMs)
	}
	change := &wire.CatalogChange{Progress: p}
	var fellows []*api.Progress
	for _, old := range l.machine.progress {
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
	l.propose(change, func() { answer(r, &wire.CatalogReply{}) })
}

func (m *machine) keepProgress(change *wire.CatalogChange) {
	all := slices.Clone(m.progress)
	for _, p := range append(change.Forgotten, change.Progress) {
		if at, found := slices.BinarySearchFunc(all, p, compareProgress); found {
			all = slices.Delete(all, at, at+1)
			m.space.Delete(progressRow(p))
		}
	}
	at, _ := slices.BinarySearchFunc(all, change.Progress, compareProgress)
	m.progress = slices.Insert(all, at, change.Progress)
	m.space.Set(progressRow(change.Progress), wire.Encode(change.Progress))
}
