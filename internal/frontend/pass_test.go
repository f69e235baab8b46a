package frontend

import (
	"context"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
)

func TestTheLargestAnswersOfWritesLeaveRoomForOthers(t *testing.T) {
	s, _ := listenAndServe(t)
	s.Attach(Backend{Host: &heldHost{}})
	records := make([]byte, 12<<20)
	refusal := (&api.Error{Code: api.Error_CONDITION_FAILED, Record: records}).OfPart(0)
	for _, c := range []struct {
		reply        *api.TransactReply
		err          error
		first, later api.Error_Code
	}{
		{err: refusal, first: api.Error_CONDITION_FAILED, later: api.Error_OVERLOADED},
		{reply: &api.TransactReply{Results: []*api.WriteReply{{Old: records}}}, later: api.Error_OUTCOME_UNKNOWN},
	} {
		// The first answer passes, however much its own request holds.
		for _, request := range []int{0, 8 << 20, 20 << 20} {
			pool := limits.NewPool(24 << 20)
			impatient, cancel := context.WithCancel(t.Context())
			cancel()
			for _, want := range []api.Error_Code{c.first, c.later, c.later} {
				ctx, err := limits.Begin(impatient, pool, 1)
				must(t, err)
				limits.ReservationOf(ctx).GrowLarge(0, request, 0)
				o := outcomeOf(limits.Outcome{Write: true}, nil, c.reply, c.err)
				_, err = settle(ctx, s, o, 0, c.reply, c.err)
				if got := outcomeOf(o, nil, nil, err).Err.GetCode(); got != want {
					t.Errorf("after a request of %d bytes: got %v, want %v", request, got, want)
				}
			}
			_, err := limits.Begin(t.Context(), pool, 2)
			must(t, err)
		}
	}
}
