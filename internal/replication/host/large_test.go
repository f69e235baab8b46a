package host

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestLargeWritesAreSpacedOutOnlyWhileAnotherTenantWrites(t *testing.T) {
	s := newSite(t)
	put := func(account uint64, size int) *wire.Request {
		return &wire.Request{Account: account, Op: &wire.Request_Write{Write: &api.WriteRequest{Fields: make([]byte, size)}}}
	}
	// burst returns the longest wait of many large writes that arrive together, and how many of them are refused.
	burst := func(account uint64, writes int) (longest time.Duration, refused int) {
		large := put(account, 400_000)
		for range writes {
			wait, ok := s.workers[0].spaceOut(ownShard, large)
			if longest = max(longest, wait); !ok {
				refused++
			}
		}
		return longest, refused
	}
	small := func(account uint64) {
		s.Submit(ownShard, put(account, 0), nil, func(*wire.Reply) {})
		s.settle()
	}

	small(1)
	if longest, refused := burst(1, 100); longest > 0 || refused > 0 {
		t.Errorf("a tenant that is alone waits for %v, and has %d writes refused", longest, refused)
	}
	small(2)
	if longest, refused := burst(1, 100); longest < time.Second/2 || longest > time.Second || refused == 0 {
		t.Errorf("beside another tenant it waits for %v, and has %d writes refused", longest, refused)
	}
	if longest, refused := burst(3, 1); longest > 0 || refused > 0 {
		t.Errorf("a third tenant's large write waits for %v, or is refused", longest)
	}
	s.now += sharedFor
	if longest, refused := burst(1, 100); longest > 0 || refused > 0 {
		t.Errorf("once the other has stopped it waits for %v, and has %d writes refused", longest, refused)
	}
}
