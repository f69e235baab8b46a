package query

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// prompt is a replica whose timers fire at once.
type prompt struct{ still }

func (prompt) After(_ time.Duration, f func()) { f() }

// A queue refuses a page that it cannot begin well before its deadline, which a relay sets far earlier than the askers' own.
func TestASharedPageThatIsRefusedForItsShortDeadlineIsTriedOnceMore(t *testing.T) {
	for name, c := range map[string]struct {
		needs    time.Duration
		answered bool
	}{"the queue is short": {time.Second, true}, "the shard is overloaded": {time.Hour, false}} {
		t.Run(name, func(t *testing.T) {
			var (
				askers       []asker
				replies      []*wire.Reply
				pages, ended int
			)
			for range 20 {
				req := shard.NewRequest(&wire.Request{}, shard.Address{}, 0, func(r *wire.Reply) { replies = append(replies, r) })
				req.Deadline = 5 * time.Second
				askers = append(askers, asker{req, plan{positions: []token.Position{{}}}})
			}
			w := &window{of: &windows{}, sharing: atRelay, serve: func(merged *shard.Request, _ plan, _ int) {
				if pages++; merged.Deadline < c.needs {
					merged.Fail(api.Errorf(api.Error_OVERLOADED, "it would time out in line"))
				} else {
					merged.Reply(&wire.Reply{})
				}
			}}
			w.serveTogether(prompt{}, askers, func() { ended++ })
			if pages != 2 || ended != 1 || len(replies) != 20 {
				t.Fatalf("%d pages gave %d replies, and ended %d times", pages, len(replies), ended)
			}
			for _, r := range replies {
				if answered := r.Error == nil; answered != c.answered {
					t.Fatalf("an asker gets %v", r)
				}
			}
		})
	}
}
