package base

import (
	"testing"

	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
)

func TestALargeShardsTimersKeepWithinItsShareOfMemory(t *testing.T) {
	const share = 64 << 10
	l := &leader{machine: Open(1, memkv.New().Space(1), nil, Options{CacheBytes: func() int { return share }}).(*machine)}
	l.state.Rows = 1 << 30
	e := &expiry{horizon: schema.Never}
	for at := int64(10_000); at > 0; at-- {
		if l.setTimer(e, timer{at, []byte("key")}); len(e.timers)*timerBytes > share {
			t.Fatalf("it keeps %d timers", len(e.timers))
		}
	}
	if int64(len(e.timers)) != e.horizon-1 {
		t.Errorf("it has %d timers, and claims all before %d", len(e.timers), e.horizon)
	}
}
