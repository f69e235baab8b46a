package client

import (
	"context"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

// Status freezes the first node that is asked.
func (n fakeNode) Status(ctx context.Context, _ *api.StatusRequest) (*api.StatusReply, error) {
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
	if _, err := newFake(t).dial(patient).Status(t.Context(), &api.StatusRequest{}); err != nil {
		t.Fatal(err)
	}
}
