package base

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// Writes bound for a live index shard are slowed when its backlog passes
	// slowAfter. From refuseAfter on a growing share is refused, and at refuseAll all are.
	slowAfter   = 100 * time.Millisecond
	refuseAfter = 250 * time.Millisecond
	refuseAll   = 750 * time.Millisecond
	// A backlog is taken to last this long. A silent shard throttles nobody.
	backlogTTL = 700 * time.Millisecond
)

// pressure returns how long a write should wait for the index shards that it is bound for, or refuses it.
func (l *leader) pressure(c *wire.Commit) (time.Duration, *api.Error) {
	if err := l.noRoom(c); err != nil {
		return 0, err
	}
	var backlog time.Duration
	for _, e := range c.Mutations {
		f := l.feeds[e.Shard]
		if f == nil {
			continue
		}
		behind := f.backlog
		if e.Large() {
			behind = max(behind, f.unlogged.backlog(l.term.Now()))
		}
		if behind > slowAfter && !l.silent(f) {
			backlog = max(backlog, behind)
		}
	}
	if bytes := largeBytesOf(c); bytes > 0 && l.largeBytes > 0 && l.largeBytes+bytes > maxUnloggedBytes {
		backlog = refuseAll
	}
	if backlog > refuseAfter && backlog > refuseAfter+time.Duration(l.term.Rand().Int64N(int64(refuseAll-refuseAfter))) {
		return 0, shard.Overloaded(l.term.Rand(), "an index of table %q cannot keep up with writes like this one", l.table.Name)
	}
	return min(backlog, refuseAll) / 20, nil
}
