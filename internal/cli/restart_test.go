package cli

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
)

func TestANodeThatIsDamagedAgainAndAgainPausesButNeverStops(t *testing.T) {
	var r restart
	for count := 1; count <= 100; count++ {
		next, ok := r.next(raftlog.ErrCorrupt, time.Second)
		if !ok || next.pause < r.pause || (next.pause == 0) != (count <= quickRepairs) {
			t.Fatalf("restart %d is %+v, %v", count, next, ok)
		}
		r = next
	}
	if r.pause != maxPause {
		t.Errorf("the pause ends at %v", r.pause)
	}
	if next, _ := r.next(raftlog.ErrCorrupt, 2*repairWindow); next.pause != 0 {
		t.Errorf("after a long run the pause is %v", next.pause)
	}
	if _, ok := r.next(errors.New("another node's log"), time.Second); ok {
		t.Error("the node restarts for what no start repairs")
	}
}

func TestANodeThatHasBeenToldToStopDoesNotRestart(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	defer func(args []string) { os.Args = args }(os.Args)
	os.Args = []string{"restarted", "-the-node-has-restarted"} // The test's own program would fail on that flag.
	restartToRepair(ctx, slog.New(slog.DiscardHandler), raftlog.ErrCorrupt, time.Now())
}
