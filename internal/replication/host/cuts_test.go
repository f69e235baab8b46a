package host

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A cut needs every shard's answer, so one refusal in a hundred would delay each.
func TestALaneThatRefusesWritesStillAnswersABackupsCut(t *testing.T) {
	w := newServing(t).workerOf(firstLed)
	changes := func(backup bool) *wire.Request {
		return &wire.Request{Op: &wire.Request_Changes{Changes: &api.ShardChangesRequest{Backup: backup, From: &api.FeedPosition{TimeUs: 1}}}}
	}
	write, refused := &wire.Request{Op: &wire.Request_Write{Write: &api.WriteRequest{}}}, map[string]int{}
	offer := func(kind string, req *wire.Request, count int) {
		for range count {
			if w.admit(req) != nil {
				refused[kind]++
			} else if w.admission.Open() > 100 {
				w.admission.Done()
			}
		}
	}
	for tick := range time.Duration(40) {
		offer("writes", write, 1000)
		offer("feeds", changes(false), 5)
		offer("cuts", changes(true), 5)
		w.admission.Tick(tick*shard.TickInterval, 100*time.Millisecond)
	}
	if refused["writes"] == 0 || refused["feeds"] == 0 || refused["cuts"] > 0 {
		t.Errorf("it has refused %v", refused)
	}
}
