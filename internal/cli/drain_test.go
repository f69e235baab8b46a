package cli

import (
	"context"
	"errors"
	"io"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
)

// poll is what a cluster answers to one round of a drain's questions. Its node has no replicas.
type poll struct {
	catalogErr, statusErr error
	status                *api.StatusReply
}

type scriptedDrain struct {
	polls []poll
	asked int
}

func (s *scriptedDrain) Catalog(context.Context) (*api.Delta, error) {
	s.asked++
	return &api.Delta{}, s.polls[s.asked-1].catalogErr
}

func (s *scriptedDrain) Status(context.Context, *api.StatusRequest) (*api.StatusReply, error) {
	return s.polls[s.asked-1].status, s.polls[s.asked-1].statusErr
}

func TestADrainEndsOnlyOnceTheCatalogShowsThatTheNodeKnows(t *testing.T) {
	showing := func(knows bool) *api.StatusReply {
		node := &api.Node{Name: "n4", State: api.Node_DRAINING, KnowsDrained: knows}
		return &api.StatusReply{CatalogUp: true, Nodes: []*api.NodeStatus{{Up: true, Node: node}}}
	}
	away := api.Errorf(api.Error_UNAVAILABLE, "no leader")
	cluster := &scriptedDrain{polls: []poll{
		{statusErr: away}, {status: &api.StatusReply{}}, {catalogErr: away, status: showing(true)}, {status: showing(false)}, {status: showing(true)},
	}}
	if _, err := awaitDrained(t.Context(), cluster, io.Discard, "n4"); err != nil || cluster.asked != len(cluster.polls) {
		t.Errorf("it ends after %d polls, with %v", cluster.asked, err)
	}
	cluster = &scriptedDrain{polls: []poll{{statusErr: api.Errorf(api.Error_FORBIDDEN, "no right")}}}
	if _, err := awaitDrained(t.Context(), cluster, io.Discard, "n4"); !errors.Is(err, client.ErrForbidden) {
		t.Errorf("without the right it ends with %v", err)
	}
}
