package catalog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Consumers and backups note how far they are, for people to see. A note is logged, so that one that has stopped is still shown after
// a failover. It is no object of the catalog, and so costs the other nodes nothing.
//
// Any reader of a table may give any consumer's name. So a note belongs to the credentials that made it, and for as
// long as those count, no others change it or push it out. Theirs is kept beside it, as "name@key".
//
// Two places may have one name, so each backup has a note of its own. That lasts until another backup is stored at its site.

const (
	// Of each owner's consumers of a table, and of the backups, so many are remembered: those that were heard last.
	maxNoted = 64
	// Of the backups whose places have one name, so many are. A site seems new whenever its machine has a new name.
	maxNamesakes = 4
	// Any that has been silent for so long is forgotten.
	forgetNotedAfter = 7 * 24 * time.Hour
	// operator owns the notes that are made without an API key. The other owners are the ids of keys.
	operator = 1 << 32
)

// noter names the notes that share a bound.
type noter struct {
	table string
	owner uint64
}

func progressRow(p *api.Progress) []byte {
	row := slices.Concat([]byte{progressKey}, []byte(p.Table), []byte{0}, []byte(p.Name))
	if p.Backup != 0 {
		row = binary.BigEndian.AppendUint64(append(row, 0), p.Backup)
	}
	return row
}

func compareProgress(a, b *api.Progress) int { return bytes.Compare(progressRow(a), progressRow(b)) }

func (l *leader) noteProgress(r *shard.Request, told *api.Progress) {
	if told.Standby != nil && told.Table == "" {
		l.noteStandbyStep(r, told.Standby)
		return
	}
	if l.noting == nil {
		l.noted, l.noting = l.machine.progress, map[noter]int{}
	}
	by := noter{told.Table, l.ownerOfNote(r, told)}
	switch err := schema.CheckProgress(told); {
	case err != nil:
		r.Fail(shard.AsError(err))
		return
	case told.Table != "" && l.ahead.TableNamed(told.Table).GetChanges() == nil:
		r.Fail(api.Errorf(api.Error_INVALID, "progress needs a table that has a change feed, or none"))
		return
	case l.noting[by] >= maxNoted:
		r.Causes.Refuse(cause.Maintenance, cause.ShardRequests)
		r.Fail(api.Errorf(api.Error_OVERLOADED, "too many notes of progress are being logged for this table"))
		return
	}
	now := l.term.ClusterTime()
	p := &api.Progress{Table: strings.Clone(told.Table), Name: strings.Clone(told.Name), ThroughMs: told.ThroughMs, HeardMs: now.UnixMilli()}
	if p.Table != "" {
		p.LagMs = min(told.LagMs, uint64(max(p.HeardMs, 0)))
		p.ThroughMs = p.HeardMs - int64(p.LagMs)
	} else if version.Has(l.ahead.Format, version.CheckedStandbys) {
		p.Backup, p.Site = told.Backup, told.Site
	}
	p.Owner = by.owner
	beside := p.Name + "@" + cmp.Or(l.ahead.APIKey(uint32(by.owner)).GetName(), "(operator)")
	if at, found := slices.BinarySearchFunc(l.noted, p, compareProgress); found {
		if holder := l.holderOf(l.noted[at]); holder != 0 && holder != by.owner {
			p.Name = beside
		}
	}
	change := &wire.CatalogChange{Progress: p}
	forgetBeforeMs := l.term.AgreedTime().Add(-forgetNotedAfter).UnixMilli()
	var fellows, orphans, namesakes []*api.Progress
	for _, old := range l.noted {
		switch silent := now.Sub(time.UnixMilli(old.HeardMs)); {
		case old.Table == p.Table && old.Name == p.Name && old.Backup != p.Backup:
			if old.Backup == 0 || old.Site == p.Site || old.HeardMs < forgetBeforeMs {
				change.Forgotten = append(change.Forgotten, old)
			} else {
				namesakes = append(namesakes, old)
			}
		case old.Table == p.Table && old.Name == p.Name:
			if p.Table != "" && silent.Abs() < changefeed.NoteInterval/2 && !changefeed.CaughtUp(old.LagMs, p.LagMs) {
				// It reads through several nodes, and each has said so.
				answer(r, &wire.CatalogReply{})
				return
			}
		case old.HeardMs < forgetBeforeMs && (old.Table != "" || p.Table == ""), // The last backup stays, however old, for its alert.
			old.Table == p.Table && old.Owner != 0 && strings.HasPrefix(old.Name, told.Name+"@") &&
				(old.Name == beside || l.holderOf(old) == 0), // The consumer has got the plain name, or a new key.
			old.Table != "" && l.ahead.TableNamed(old.Table).GetChanges() == nil:
			change.Forgotten = append(change.Forgotten, old)
		case old.Table == p.Table && l.holderOf(old) == by.owner:
			fellows = append(fellows, old)
		case old.Table == p.Table && l.holderOf(old) == 0:
			orphans = append(orphans, old)
		}
	}
	change.Forgotten = append(change.Forgotten, allButLastHeard(namesakes, maxNamesakes-1)...)
	fellows = append(fellows, namesakes[:min(len(namesakes), maxNamesakes-1)]...)
	change.Forgotten = slices.Concat(change.Forgotten, allButLastHeard(fellows, maxNoted-1), allButLastHeard(orphans, maxNoted))
	l.noted = withProgress(l.noted, change)
	l.noting[by]++
	l.propose(change, func() {
		if l.noting[by]--; l.noting[by] == 0 {
			delete(l.noting, by)
		}
		answer(r, &wire.CatalogReply{})
	})
}

// ownerOfNote returns 0 for a backup's note, which takes the right to everything, and while the data format has no owners.
func (l *leader) ownerOfNote(r *shard.Request, told *api.Progress) uint64 {
	switch {
	case told.Table == "" || version.Lacks(l.ahead.Format, version.OwnedProgress):
		return 0
	case quota.Account(r.Account).IsKey():
		return r.Account
	}
	return operator
}

// holderOf returns a note's owner, or 0 if that is revoked or has expired. The key that replaces it then takes the name over.
func (l *leader) holderOf(p *api.Progress) uint64 {
	if key := l.ahead.APIKey(uint32(p.Owner)); p.Owner != operator && (key == nil || auth.Expired(key, l.term.ClusterTime())) {
		return 0
	}
	return p.Owner
}

func allButLastHeard(notes []*api.Progress, kept int) []*api.Progress {
	slices.SortStableFunc(notes, func(a, b *api.Progress) int { return cmp.Compare(b.HeardMs, a.HeardMs) })
	return notes[min(len(notes), kept):]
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
