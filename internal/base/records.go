package base

import (
	"bytes"

	"github.com/ledgerline/ledgerline/internal/wire"
)

// A record that was just read or written is the likeliest to be wanted next, so
// the leader keeps those. Every commit of a term passes through its leader as it
// is applied, and the cache goes with the term: so it never differs from the space.

// read returns a record, whose version is 0 if it is absent.
func (l *leader) read(key []byte) *wire.Stored {
	stored := &wire.Stored{}
	// Keys often rise with time, and the engine is as slow to miss as to find.
	if bytes.Compare(key, l.state.LastKey) > 0 {
		return stored
	}
	value, cached := l.records.Get(key)
	if !cached {
		value = l.space.Get(l.recordKey(key))
		l.records.Set(key, value)
	}
	wire.MustDecode(stored, value)
	return stored
}

// remember keeps what a commit that was just applied has made of its record.
func (l *leader) remember(c *wire.Commit) {
	switch c.GetOp() {
	case wire.Commit_CREATE, wire.Commit_REPLACE:
		l.value = wire.Append(l.value[:0], l.storedBy(c))
		l.records.Set(c.Key, l.value)
	case wire.Commit_DELETE:
		l.records.Forget(c.Key)
	}
}
