package quillmart

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// lagging has one order, which its index shows a second after it was written.
type lagging struct {
	Cluster
	written time.Time
}

func (l lagging) Query(context.Context, *api.QueryRequest) (*api.QueryReply, error) {
	reply := &api.QueryReply{LagMs: new(uint32(1000))}
	if time.Since(l.written) >= time.Second {
		reply.Records = [][]byte{intDoc("id", 1)}
	}
	return reply, nil
}

// A run that missed the order would later take its row for one that was never made.
func TestAListingHasWhatWasWrittenBeforeTheShopOpened(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shop, listed := Shop{Cluster: lagging{written: time.Now()}, Opened: time.Now()}, 0
		if err := shop.EachListed(t.Context(), 1, func(Order) { listed++ }); err != nil || listed != 1 {
			t.Errorf("it lists %d orders: %v", listed, err)
		}
	})
}
