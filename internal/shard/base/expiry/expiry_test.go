package expiry

import (
	"testing"

	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

type largeShard struct{ Shard }

func (largeShard) Rows() uint64 { return 1 << 30 }

func TestALargeShardsTimersKeepWithinItsShareOfMemory(t *testing.T) {
	const share = 64 << 10
	x := New(nil, largeShard{}, 0, func() int { return share })
	e := &schedule{horizon: schema.Never}
	for at := int64(10_000); at > 0; at-- {
		if x.setTimer(e, timer{at, []byte("key")}); len(e.timers)*timerBytes > share {
			t.Fatalf("it keeps %d timers", len(e.timers))
		}
	}
	if int64(len(e.timers)) != e.horizon-1 {
		t.Errorf("it has %d timers, and claims all before %d", len(e.timers), e.horizon)
	}
}
