package base

import (
	"bytes"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Testify makes a base shard a shard.Testifier. See index/unique/stalled.go for its use.
func (m *machine) Testify(to api.ShardID, q *wire.Testify, unapplied [][]byte) (values [][]byte, ok bool) {
	b := m.build(q.Build)
	if b == nil || m.fenced {
		return nil, false
	}
	feed := m.feed(b, to, q.Checkpoint, maxBytesRead)
	if feed.Trimmed || feed.More {
		return nil, false
	}
	list := func(mutations []*wire.Mutation) {
		for _, e := range mutations {
			if e.Shard == to && e.Op == wire.Mutation_PUT {
				values = append(values, bytes.Clone(e.Key[:e.RecordAt]))
			}
		}
	}
	list(feed.Mutations)
	for _, command := range unapplied {
		var c wire.BaseCommand
		// Any other kind of command, such as a fence, may lead to values that this log does not show.
		if wire.MustDecode(&c, command); c.Commit == nil && c.Vouch == nil && !isUpkeep(&c) {
			return nil, false
		}
		list(c.Commit.GetMutations())
	}
	return values, true
}

// isUpkeep reports whether a command changes no record, and nothing that a request is judged by.
func isUpkeep(c *wire.BaseCommand) bool {
	return c.Scanned != nil || c.Trim != 0 || c.Revealed != 0 || c.Age || len(c.Purge) > 0 || c.Advance != nil ||
		c.Lapses != nil
}
