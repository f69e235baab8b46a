package ingest

import (
	"slices"

	"github.com/ledgerline/ledgerline/internal/shard"
)

// A consistent query waits for a round of fetches from all sources. One round is under way at a time, and the queries that
// come meanwhile share the next. So the sources' work does not grow with the number of queries.

// rounds has the queries of the round that is under way, and of the next. Open requests bound both.
type rounds struct {
	underWay      bool
	current, next []*wait
}

// AwaitPresent calls done once the visible entries reflect all that the table has committed by now.
func (in *Ingester) AwaitPresent(req *shard.Request, done func()) {
	req.Timeline.Await(shard.AwaitsIndex, in.term)
	req.Late = in.notCurrent
	if in.rounds.next = append(in.rounds.next, &wait{req: req, sources: 1, done: done}); !in.rounds.underWay {
		in.beginRound()
	}
}

func (in *Ingester) beginRound() {
	r := &in.rounds
	if r.current, r.next, r.underWay = r.next, nil, len(r.next) > 0; !r.underWay {
		return
	}
	in.CatchUpWithAll(func() {
		ended := r.current
		in.beginRound()
		for _, w := range ended {
			w.arrive()
		}
	})
}

func (r *rounds) dropAbandoned() {
	r.current, r.next = slices.DeleteFunc(r.current, (*wait).abandoned), slices.DeleteFunc(r.next, (*wait).abandoned)
}
