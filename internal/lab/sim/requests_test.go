package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/checker"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

// A retry's refusal is logged, the value is freed, and then a try that is not marked as a retry gets that refusal.
func TestALoggedRefusalDatesFromTheFirstRetry(t *testing.T) {
	t.Parallel()
	w := plainWorld(t, 1)
	load := newWorkload(w)
	load.createTables()
	w.settle("at the start")
	c := w.newClient("c")
	c.timeout = time.Second
	write := func(req *api.WriteRequest, retry bool, want history.Failure) *history.Op {
		t.Helper()
		req.Retry = retry
		done := false
		c.write(req, func(*api.WriteReply) { done = true })
		w.await("the write", func() bool { return done })
		w.sleep(100 * time.Millisecond)
		if c.lastTry.Failure != want {
			t.Fatalf("got %+v, want %q", c.lastTry, want)
		}
		return c.lastTry
	}
	signUp := func(id int64) *api.WriteRequest {
		return load.newWrite(api.WriteRequest_PUT, users, fields{"id": id}, fields{"email": "e"})
	}
	write(signUp(1), false, "")
	rival := signUp(2)
	first := write(rival, false, history.Duplicate)
	retry := write(rival, true, history.Duplicate)
	freed := write(load.newWrite(api.WriteRequest_DELETE, users, fields{"id": int64(1)}, nil), false, "")
	late := write(rival, false, history.Duplicate)

	if late.Sent != retry.Sent || retry.Sent <= first.Done {
		t.Errorf("the refusal dates from %v, the retry from %v, and the first try ended at %v", late.Sent, retry.Sent, first.Done)
	}
	if err := checker.History(&w.history, checker.Options{}).Err(); err != nil {
		t.Errorf("a false alarm: %v", err)
	}
	late.Sent = freed.Done + 1
	if checker.History(&w.history, checker.Options{}).Err() == nil {
		t.Error("a refusal passes though the value was free from the first retry on")
	}
}

// The result of an id from a fast clock must not expire before right clocks have passed its time.
func TestAStalledLogExpiresNoTimeThatIsYetToCome(t *testing.T) {
	t.Parallel()
	w := plainWorld(t, 1, func(s *settings) { s.retention = time.Second })
	load := newWorkload(w)
	load.createTables()
	w.rest()
	c, ahead := w.newClient("c"), w.trueTime().Add(7*time.Second)
	c.timeout = 2 * time.Second
	write := func(nonce uint64) (shard api.ShardID) {
		req := load.newWrite(api.WriteRequest_DELETE, orders, fields{"id": int64(1)}, nil)
		req.RequestId, req.Retry = schema.NewRequestID(ahead, nonce).Bytes(), true
		done := false
		c.write(req, func(*api.WriteReply) { done = true })
		w.await("the write", func() bool { return done })
		table := w.view.TableNamed(orders)
		return schema.RecordShard(table, must(schema.WriteKey(table, req)))
	}
	shard := write(1)
	followers := w.othersThan(w.truths[shard].leader().machine)
	for _, m := range followers {
		m.stranded = shard
	}
	w.sleep(3 * time.Second)
	for _, m := range followers {
		m.stranded = 0
	}
	w.sleep(2 * time.Second)
	write(2) // A refusal fails the schedule.
}

// The old table took an id from a clock that was a little ahead. A new one would refuse the ids of right clocks until then, so it has to wait.
func TestATableThatIsMadeAgainTakesTheIDsOfRightClocks(t *testing.T) {
	t.Parallel()
	w := plainWorld(t, 1)
	r := &reuser{workload: newWorkload(w)}
	write := func(lead time.Duration) {
		req, done := r.newWrite(api.WriteRequest_PUT, trials, fields{"id": int64(1)}, fields{}), false
		req.IfAbsent, req.RequestId = false, schema.NewRequestID(w.trueTime().Add(lead), uint64(r.stamps)).Bytes()
		w.newClient("writer").write(req, func(*api.WriteReply) { done = true })
		w.await("a write", func() bool { return done })
	}
	create := func() {
		created := false
		r.createTable(func() { created = true })
		w.await("the table", func() bool { return created })
	}
	create()
	write(0)
	write(schema.MaxClockLead / 2)
	w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_DropTable{DropTable: trials}}, nil)
	w.await("the drop", func() bool { return w.altering == 0 })
	create()
	w.sleep(time.Second / 10)
	write(0)
}
