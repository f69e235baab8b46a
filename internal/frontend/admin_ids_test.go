package frontend

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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
	changes atomic.Int64
}

func (h *pickyCatalog) CallFor(_ shardrpc.Parent, _ api.ShardID, req *wire.Request, _ time.Duration, done func(*wire.Reply)) {
	change := req.GetCatalog().GetAlter()
	if change != nil {
		h.changes.Add(1)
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
		changes int64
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
			if wantCode(t, err, test.want); host.changes.Load() != test.changes {
				t.Errorf("the change was sent %d times", host.changes.Load())
			}
		})
	}
}

// slowCatalog answers a change with one error after another, and then with success.
type slowCatalog struct {
	heldHost
	errs []*api.Error
	// The race detector cannot see that the reply, which goes out by a bare system call, orders the test's read.
	idsMu sync.Mutex
	ids   []uint64
}

func (h *slowCatalog) CallFor(
	_ shardrpc.Parent, _ api.ShardID, req *wire.Request, _ time.Duration, done func(*wire.Reply),
) {
	reply := &wire.Reply{Result: &wire.Reply_Catalog{Catalog: &wire.CatalogReply{Alter: &api.AlterReply{}}}}
	if change := req.GetCatalog().GetAlter(); change != nil {
		h.idsMu.Lock()
		if len(h.ids) < len(h.errs) {
			reply = &wire.Reply{Error: h.errs[len(h.ids)]}
		}
		h.ids = append(h.ids, change.RequestId)
		h.idsMu.Unlock()
	}
	done(reply)
}

func TestADropIsAwaitedForAsLongAsItsCallerHasTime(t *testing.T) {
	underWay := &api.Error{Code: api.Error_UNAVAILABLE, Logged: true, Message: "it waits for shard 7"}
	busy := api.Errorf(api.Error_OVERLOADED, "busy")
	for name, test := range map[string]struct {
		errs  []*api.Error
		want  api.Error_Code
		tries int
	}{
		"it ends":           {[]*api.Error{underWay, underWay}, api.Error_UNSPECIFIED, 3},
		"a later try fails": {[]*api.Error{underWay, busy}, api.Error_OUTCOME_UNKNOWN, 2},
	} {
		t.Run(name, func(t *testing.T) {
			s, conn := startServer(t)
			host := &slowCatalog{errs: test.errs}
			s.Attach(Backend{Host: host})
			drop := &api.AlterRequest{Change: &api.AlterRequest_DropTable{DropTable: "t"}}
			_, err := api.NewAdminClient(conn).Alter(t.Context(), drop)
			if wantCode(t, err, test.want); err != nil && !strings.Contains(err.Error(), underWay.Message) {
				t.Errorf("the error does not say what the drop waits for: %v", err)
			}
			host.idsMu.Lock()
			defer host.idsMu.Unlock()
			if len(host.ids) != test.tries || len(slices.Compact(host.ids)) != 1 {
				t.Errorf("it was sent under the ids %v", host.ids)
			}
		})
	}
}
