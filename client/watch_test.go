package client

import (
	"context"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/bubble"
)

// Status freezes the first node that is asked, unless the test has said what to report.
func (n fakeNode) Status(ctx context.Context, _ *api.StatusRequest) (*api.StatusReply, error) {
	var status func(api.NodeID) *api.StatusReply
	if n.with(func() { status = n.status }); status != nil {
		return status(n.id), nil
	}
	first := false
	n.with(func() {
		first = len(n.frozen) == 0
		n.frozen[n.id] = first
	})
	if first {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &api.StatusReply{}, nil
}

func TestANodeThatHangsOnceItIsAskedIsPassedOver(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		if _, err := newFake(t).dial(patient).Status(t.Context(), &api.StatusRequest{}); err != nil {
			t.Fatal(err)
		}
	})
}

// The fake's revocations hang as its Status does. The key would work on every other node meanwhile.
func TestARevocationDoesNotWaitForTheNodeThatWasAsked(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		revoke := &api.AlterRequest{Change: &api.AlterRequest_RevokeApiKey{RevokeApiKey: "shop"}}
		if _, err := newFake(t).dial(patient).Alter(within(t, 20*time.Second), revoke); err != nil {
			t.Fatal(err)
		}
	})
}

func TestAClientDoesNotStayWithANodeThatIsCutOffFromTheCatalog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFake(t)
		c := f.dial(patient)
		c.config.Addresses = c.config.Addresses[:1]
		f.with(func() {
			f.status = func(node api.NodeID) *api.StatusReply { return &api.StatusReply{CatalogUp: node != 3} }
		})
		c.admin.prefer(f.catalog.Nodes[2].Address) // It has once been the first to answer a probe.
		for range 10 {
			if status, err := c.Status(t.Context(), &api.StatusRequest{}); err != nil {
				t.Fatal(err)
			} else if status.CatalogUp {
				return
			}
		}
		t.Error("every call says that the catalog is down")
	})
}
