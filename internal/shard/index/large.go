package index

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
)

// Pages of large records are read one at a time. Side by side they would finish no sooner, but
// would each hold megabytes, and put them all in the links ahead of the other lookups' messages.

const (
	// A reading is large if one round of its checks may fetch so much.
	largePageBytes = maxPageBytes / 2
	// maxLargeTurn keeps a page that waits for a source, or has failed, from holding up the rest.
	maxLargeTurn = 20 * time.Millisecond
)

// largePages are the readings that wait for their turn. Open requests bound them.
type largePages struct {
	waiting []largePage
	reading bool
}

type largePage struct {
	req         *shard.Request
	plan        plan
	recordBytes int
	done        func(page)
}

// readAgain starts a reading anew, with more room for each record, after a round of so many checks.
func (l *leader) readAgain(next largePage, checks int) {
	if next.recordBytes*checks < largePageBytes {
		l.startReading(next.req, next.plan, next.recordBytes, next.done)
		return
	}
	l.large.waiting = append(l.large.waiting, next)
	l.readNextLarge()
}

func (l *leader) readNextLarge() {
	for !l.large.reading && len(l.large.waiting) > 0 {
		next := l.large.waiting[0]
		l.large.waiting[0], l.large.waiting = largePage{}, l.large.waiting[1:]
		if next.req.Answered() {
			continue
		}
		l.large.reading = true
		ended := false
		endTurn := func() {
			if !ended {
				ended, l.large.reading = true, false
				l.readNextLarge()
			}
		}
		l.term.After(maxLargeTurn, endTurn)
		l.startReading(next.req, next.plan, next.recordBytes, func(pg page) {
			next.done(pg)
			endTurn()
		})
	}
}
