package ingest

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A change that invalidates is hidden at its source, and takes effect when a page first shows it (base/invalidate.go). A leader that has
// been replaced must not show it, since its successor may trust the old entry. Once a barrier has passed that began after the
// change had arrived, every later leader's first lease comes with the change. Until then it is in doubt.
//
// A page's own barrier settles that, but a proviso does not. So no page goes out under a proviso while a change that it
// may show is in doubt. A busy value always has one. So while clients offer provisos, a push takes its barrier first, and is
// looked at only then. For all other rules that is a slow network, and its acknowledgement comes no later than before.

// provisosExpectedFor is how long pushes are held back after a page for which a proviso was offered.
const provisosExpectedFor = 10 * time.Second

type shown struct {
	// So many feeds have brought such changes, and those up to confirmed are no longer in doubt.
	feeds, confirmed uint64
	// released is the push that is being received after its barrier, or nil.
	released      *wire.Feed
	expectedUntil time.Duration
}

// SuitsProviso is asked for a page that has been read, and whose client would accept one.
func (in *Ingester) SuitsProviso() bool {
	in.shown.expectedUntil = in.queue.tickedAt + provisosExpectedFor
	return in.shown.confirmed == in.shown.feeds
}

// Shown returns what to give to ConfirmShown, once a barrier has passed that begins now.
func (in *Ingester) Shown() uint64 { return in.shown.feeds }

// ConfirmShown ends the doubt about all that had arrived when Shown was called.
func (in *Ingester) ConfirmShown(feeds uint64) { in.shown.confirmed = max(in.shown.confirmed, feeds) }

func (in *Ingester) expectsProvisos() bool { return in.queue.tickedAt < in.shown.expectedUntil }

// noteShown takes a feed's fresh mutations, before they become visible. The answer to a fetch may bring any change, and
// does not say which invalidations are over.
func (in *Ingester) noteShown(feed *wire.Feed, fresh []*wire.Mutation) {
	if feed == in.shown.released || !slices.ContainsFunc(fresh, (*wire.Mutation).GetInvalidates) {
		return
	}
	in.shown.feeds++
	if feeds := in.shown.feeds; in.expectsProvisos() {
		in.term.Barrier(shard.NewRequest(&wire.Request{}, shard.Address{}, 0, nil), func() { in.ConfirmShown(feeds) })
	}
}

// heldPush is one that waits for its barrier. The source's later feeds would find a gap, so they wait behind it.
// Open requests and calls bound those.
type heldPush struct{ behind []func() }

// inOrder calls take once the source's pushes so far have been received.
func (s *source) inOrder(take func()) {
	if s.lastHeld == nil {
		take()
	} else {
		s.lastHeld.behind = append(s.lastHeld.behind, take)
	}
}

// hold is Push with the barrier first.
func (in *Ingester) hold(req *shard.Request, s *source, push *wire.Feed) {
	held := &heldPush{}
	s.lastHeld = held
	in.term.Barrier(req, func() {
		if s.lastHeld == held {
			s.lastHeld = nil
		}
		in.shown.released = push
		in.takePush(req, s, push, in.acknowledgeNow)
		in.shown.released = nil
		for _, take := range held.behind {
			take()
		}
	})
}
