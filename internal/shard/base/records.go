package base

import (
	"bytes"

	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A record that was just read or written is the likeliest to be wanted next, so
// the leader keeps those. Every commit of a term passes through its leader as it
// is applied, and the cache goes with the term: so it never differs from the space.

// read returns a record, whose version is 0 if it is absent.
func (l *leader) read(key []byte) *wire.Stored {
	stored := &wire.Stored{}
	if !l.beyondAll(key) {
		wire.MustReread(stored, l.load(key))
	}
	return stored
}

func (l *leader) load(key []byte) []byte {
	value, cached := l.records.Get(key)
	if !cached {
		value = l.space.Get(l.recordKey(key))
		l.records.Set(key, value)
	}
	return value
}

// beyondAll saves a read: keys often rise with time, and the engine is as slow to miss as to find.
func (m *machine) beyondAll(key []byte) bool { return bytes.Compare(key, m.state.LastKey) > 0 }

// Prefetch names the records that a request needs and that are not in memory. A request that is wrong names none.
func (l *leader) Prefetch(req *shard.Request) func(kv.Reader) {
	var missing [][]byte
	want := func(key []byte, err error) {
		if _, cached := l.records.Get(key); err == nil && !cached && !l.beyondAll(key) {
			missing = append(missing, bytes.Clone(l.recordKey(key)))
		}
	}
	switch {
	case l.table == nil, l.oversize.overflows(req.GetRead()):
	case req.GetWrite() != nil:
		want(schema.WriteKey(l.table, req.GetWrite()))
	case req.GetGet() != nil:
		want(schema.ExactKey(l.table, req.GetGet().Key))
	default:
		for _, key := range req.GetRead().GetKeys() {
			want(key, nil)
		}
	}
	if missing == nil {
		return nil
	}
	return func(r kv.Reader) {
		for _, key := range missing {
			r.Get(key)
		}
	}
}

// remember keeps what a commit that was just applied has made of its record.
func (l *leader) remember(c *wire.Commit) {
	l.oversize.forget(c.GetKey())
	switch c.GetOp() {
	case wire.Commit_CREATE, wire.Commit_REPLACE:
		l.value = wire.Append(l.value[:0], l.storedBy(c))
		l.records.Set(c.Key, l.value)
	case wire.Commit_DELETE:
		l.records.Forget(c.Key)
	}
}
