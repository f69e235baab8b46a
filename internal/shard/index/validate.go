package index

import (
	"bytes"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A unique build is not ready while any value has two holders. Once the shard
// covers every source, claims see every holder, so no value can gain a second
// one. That is why one walk over the entries is enough, in steps, under writes.

const (
	validateStep     = 1024
	maxHoldersListed = 16
)

type validation struct {
	begun bool
	next  []byte // the first value not yet walked
	found []*api.Duplicate
	// Set when the walk has ended, so that the list is whole.
	duplicates []*api.Duplicate
}

func (l *leader) validate() {
	if l.state.Validated || l.validation.begun || !l.coversAll() {
		return
	}
	l.validation.begun = true
	failpoint.Hit("index-covered")
	if l.unique() {
		l.walk()
	} else {
		l.propose(&wire.IndexCommand{Validated: true}, nil)
	}
}

func (l *leader) walk() {
	v := &l.validation
	var last, suspect []byte
	seen, atEnd := 0, true
	l.scanEntries(v.next, nil, false, func(e entry) bool {
		value := e.key[:e.recordAt]
		if claim := l.intents.in(value); bytes.Equal(value, last) || claim != nil && !bytes.Equal(claim.Key, e.key) {
			suspect, v.next, atEnd = value, keys.PrefixEnd(value), false
		} else if seen++; seen > validateStep {
			v.next, atEnd = value, false
		}
		last = value
		return atEnd
	})
	switch {
	case len(v.found) >= api.MaxListed || atEnd && len(v.found) > 0:
		v.duplicates = v.found
	case atEnd:
		l.propose(&wire.IndexCommand{Validated: true}, nil)
	case suspect != nil:
		l.examine(suspect)
	default:
		l.term.After(0, l.walk)
	}
}

// examine looks at a value until it has one holder, or two that both really
// hold it: entries that were there before their sources were caught up with,
// and are unchanged after.
func (l *leader) examine(value []byte) {
	before := l.holders(value)
	if len(before) < 2 {
		l.term.After(0, l.walk)
		return
	}
	l.indexer.catchUp(before, func() bool { return false }, func() {
		duplicate := &api.Duplicate{Match: keys.Document(l.index.Definition.Partition, value)}
		for _, h := range l.holders(value) {
			if !h.claim && slices.ContainsFunc(before, func(b holder) bool { return b.version == h.version && bytes.Equal(b.key, h.key) }) {
				duplicate.Keys = append(duplicate.Keys, keys.Document(l.table.Key, h.recordKey()))
			}
		}
		if len(duplicate.Keys) < 2 {
			l.term.After(undecidedPause, func() { l.examine(value) })
			return
		}
		l.validation.found = append(l.validation.found, duplicate)
		l.walk()
	})
}
