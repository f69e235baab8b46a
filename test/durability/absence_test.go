package durability

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The node would not know of any absence, and could serve beside another that was given up.
func TestAGiveUpIsRefusedIfItsNodeReturnsDuringTheWatch(t *testing.T) {
	l := newLab(t, 3, 100, "--give-up-watch", "2m")
	l.awaitStatus(healthy)
	l.Kill(c)
	request := &api.GiveUpRequest{Nodes: []string{"n3"}}
	hasty, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := l.client.GiveUp(hasty, request); !strings.Contains(fmt.Sprint(err), "allow the call") {
		t.Errorf("a call with too little time for the watch: %v", err)
	}

	ended := make(chan error, 1)
	go func() {
		patient, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		_, err := l.client.GiveUp(patient, request)
		ended <- err
	}()
	time.Sleep(3 * time.Second) // The first look for the node is over.
	l.restart(c)
	if err := <-ended; !strings.Contains(fmt.Sprint(err), "is not lost") {
		t.Errorf("the give-up ended with %v", err)
	}
}

// The Go client hangs up on a node that is paused, unless it is paused too, as on the same machine. A plain gRPC call
// stands in for that.
func TestAPauseOfTheWatchingNodeIsNoSilenceOfTheOthers(t *testing.T) {
	l := newLab(t, 3, 100, "--give-up-watch", "0")
	l.awaitStatus(healthy)
	l.Kill(c)
	conn, err := grpc.NewClient(l.Nodes()[a].GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	defer conn.Close()
	ended := make(chan error, 1)
	go func() {
		_, err := api.NewAdminClient(conn).GiveUp(t.Context(), &api.GiveUpRequest{Nodes: []string{"n3"}})
		ended <- err
	}()
	time.Sleep(3 * time.Second) // The first look for the node is over.
	l.Freeze(a)
	l.restart(c)
	time.Sleep(api.GiveUpWatch)
	l.Thaw(a)
	if err := <-ended; !strings.Contains(fmt.Sprint(err), "is not lost") &&
		!strings.Contains(fmt.Sprint(err), "nothing was done") { // A slow node was paused before its watch.
		t.Errorf("the give-up of a node that runs ended with %v", err)
	}
}

// The test sends the order itself, as a node does whose last probe came just before the two started.
func TestTheOrderOfAGiveUpIsRefusedIfItsNodesHaveRunSinceTheLastProbe(t *testing.T) {
	l := newLab(t, 3, 100, "--give-up-watch", "10m")
	status := l.awaitStatus(healthy)
	lost := &wire.Lost{Cluster: status.Cluster}
	for _, n := range status.Nodes {
		if n.Node.Name != l.Nodes()[a].Name {
			lost.Nodes = append(lost.Nodes, n.Node.Id)
		}
	}
	conn, err := grpc.NewClient(l.Nodes()[a].GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	defer conn.Close()
	for _, when := range []string{"while they run", "once they have crashed again"} {
		if _, err := wire.NewPeerClient(conn).GiveUp(t.Context(), lost); !strings.Contains(fmt.Sprint(err), api.GiveUpHeard) {
			t.Fatalf("%s, the order ended with %v", when, err)
		}
		l.kill(b, c)
	}
}

// The third may have given the two up meanwhile.
func TestTwoThatWereLongStoppedWaitForTheThirdOrForAnOperator(t *testing.T) {
	l := newLab(t, 3, 100)
	l.awaitStatus(healthy)
	l.kill(a, b, c)
	time.Sleep(api.GiveUpWatch)
	l.restart(a, b)
	l.awaitStatus(func(status *api.StatusReply) error {
		if !strings.Contains(strings.Join(status.Problems, " "), "ledgerline give-up n3 --accept-data-loss") {
			return fmt.Errorf("status does not give the command: %q", status.Problems)
		}
		return nil
	})
	_, err := l.client.GiveUp(t.Context(), &api.GiveUpRequest{Nodes: []string{"n3"}})
	must(t, err)
	l.write(30)
	l.verify()
}
