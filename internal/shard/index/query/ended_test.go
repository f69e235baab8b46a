package query

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Nobody is charged for a request that has ended, so whatever keeps one can be made to keep any number.

func endedAndOpen() (ended, open *shard.Request) {
	ended = shard.NewRequest(&wire.Request{}, shard.Address{}, time.Hour, func(*wire.Reply) {})
	ended.Reply(&wire.Reply{})
	return ended, shard.NewRequest(&wire.Request{}, shard.Address{}, time.Hour, func(*wire.Reply) {})
}

// still is a replica at which no time passes.
type still struct{ shard.Replica }

func (still) After(time.Duration, func()) {}
func (still) Now() time.Duration          { return 0 }
func (still) Adopt(*shard.Request)        {}

func TestACoalescedPageKeepsNoRequestsThatHaveEnded(t *testing.T) {
	ended, open := endedAndOpen()
	all := []asker{{Request: ended}, {Request: open}}
	w := &window{serve: func(merged *shard.Request, _ plan, _ int) { merged.Abandoned() }}
	w.serveTogether(still{}, all, func() {})
	if all[0].Request != open || all[1].Request != nil {
		t.Errorf("it keeps %v", all)
	}
}
