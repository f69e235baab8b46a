package base

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestRequestsThatCameEarlyAreForgottenOnceTheyHaveEnded(t *testing.T) {
	l := &leader{machine: &machine{}}
	for range 2 {
		l.Serve(shard.NewRequest(&wire.Request{}, shard.Address{}, time.Hour, func(*wire.Reply) {}))
	}
	l.early[0].Reply(&wire.Reply{})
	if l.sweep(); len(l.early) != 1 || l.early[0].Answered() {
		t.Errorf("for one open request %d wait", len(l.early))
	}
}
