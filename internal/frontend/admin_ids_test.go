package frontend

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/idtime"
	"github.com/ledgerline/ledgerline/internal/network/shardrpc"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// pickyCatalog takes the ids of one time alone.
type pickyCatalog struct {
	heldHost
	usable int64
	// forgets has it refuse a change whose id has passed the check.
	forgets bool
	// busy has it refuse such a change as overloaded.
	busy    bool
	changes int
}

func (h *pickyCatalog) CallFor(_ shardrpc.Parent, _ api.ShardID, req *wire.Request, _ time.Duration, done func(*wire.Reply)) {
	change := req.GetCatalog().GetAlter()
	if change != nil {
		h.changes++
	}
	if change != nil && h.busy {
		done(&wire.Reply{Error: api.Errorf(api.Error_OVERLOADED, "busy")})
		return
	}
	if check := req.GetCatalog().GetCheckId(); check != nil && check.RequestMs != h.usable || change != nil && h.forgets {
		done(&wire.Reply{Error: idtime.Refusal(0, h.usable, "will not do")})
		return
	}
	done(&wire.Reply{Result: &wire.Reply_Catalog{Catalog: &wire.CatalogReply{Alter: &api.AlterReply{}}}})
}

func TestAChangeIsDrawnAgainOnlyIfNoCopyOfItWasSent(t *testing.T) {
	for name, test := range map[string]struct {
		id      uint64
		forgets bool
		busy    bool
		want    api.Error_Code
		changes int
	}{
		"the node's id":       {changes: 1},
		"the caller's id":     {id: 1, want: api.Error_INVALID},
		"forgotten meanwhile": {forgets: true, want: api.Error_OUTCOME_UNKNOWN, changes: 1},
		"busy meanwhile":      {busy: true, want: api.Error_OUTCOME_UNKNOWN, changes: 1},
	} {
		t.Run(name, func(t *testing.T) {
			s, conn := startServer(t)
			host := &pickyCatalog{usable: 1e12, forgets: test.forgets, busy: test.busy}
			s.Attach(Backend{Host: host})
			_, err := api.NewAdminClient(conn).Alter(t.Context(), &api.AlterRequest{RequestId: test.id, Change: &api.AlterRequest_DropTable{DropTable: "t"}})
			if wantCode(t, err, test.want); host.changes != test.changes {
				t.Errorf("the change was sent %d times", host.changes)
			}
		})
	}
}
