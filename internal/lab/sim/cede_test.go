package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

const overworkedShards = 15 // So some lane leads two.

// overworked is a cluster in which one machine has too much work for its speed, which is no sickness.
type overworked struct {
	*world
	slow   *machine
	load   *workload
	writer *client
	lastID int64
}

func newOverworked(t *testing.T, networkDelay time.Duration) *overworked {
	w := &overworked{world: plainWorld(t, 1, func(s *settings) { s.networkDelay = networkDelay })}
	create := &api.CreateTable{Name: users, Key: []string{"id"}, Shards: overworkedShards}
	w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: create}}, func() {})
	w.await("the table", func() bool { return w.altering == 0 })
	w.rest()
	w.slow = w.machines[0]
	for _, m := range w.machines {
		if w.ledBy(m) > w.ledBy(w.slow) {
			w.slow = m
		}
	}
	w.slow.cpuShare = 1
	w.load, w.writer = newWorkload(w.world), w.newClient("client")
	w.writer.timeout = 2 * time.Second
	return w
}

func (w *overworked) ledBy(m *machine) (count int) {
	for _, r := range w.view.TableNamed(users).Ranges {
		if leader := w.truths[r.Shard].leader(); leader != nil && leader.machine == m {
			count++
		}
	}
	return count
}

func (w *overworked) writeRound() {
	for range 4 * overworkedShards {
		w.lastID++
		put := w.load.newWrite(api.WriteRequest_PUT, users, fields{"id": w.lastID}, fields{})
		w.writer.write(put, func(*api.WriteReply) {})
	}
}

// labour sends a round of writes, for most of which the slow machine stands still.
func (w *overworked) labour() {
	w.writeRound()
	w.slow.process.freeze(25 * time.Millisecond)
	w.sleep(27 * time.Millisecond)
}

func TestALaneThatStaysBehindCedesLeadershipsUntilItHasRecovered(t *testing.T) {
	onQuickAndSlowNetworks(t, cedeUntilRecovered)
}

func onQuickAndSlowNetworks(t *testing.T, play func(*testing.T, *overworked)) {
	t.Parallel()
	for _, delay := range []time.Duration{100 * time.Microsecond, 5 * time.Millisecond, 16 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			play(t, newOverworked(t, delay))
		})
	}
}

func cedeUntilRecovered(t *testing.T, w *overworked) {
	atFirst := w.ledBy(w.slow)
	least := atFirst
	for slowUntil := w.now + 11*time.Second; w.now < slowUntil && w.err == nil; {
		w.labour()
		if least = min(least, w.ledBy(w.slow)); w.ledBy(w.slow) > least {
			t.Fatal("it was handed a leadership back while it was behind")
		}
	}
	if least == 0 || least == atFirst {
		t.Fatalf("it has kept %d of its %d leaderships", least, atFirst)
	}
	w.await("its leaderships to return", func() bool { return w.ledBy(w.slow) > least })
}

// A new process has ceded nothing, and as a follower it is at ease. So only its peers can spare it.
func TestASlowNodeThatRestartsTakesBackOnlyWhatItCanLead(t *testing.T) {
	onQuickAndSlowNetworks(t, restartSlowNode)
}

func restartSlowNode(t *testing.T, w *overworked) {
	atFirst := w.ledBy(w.slow)
	w.slow.crash(false)
	w.await("others to lead", func() bool { return w.ledBy(w.slow) == 0 })
	w.sleep(time.Second)
	w.slow.boot()

	most := 0
	for deadline := w.now + 30*time.Second; w.ledBy(w.slow) >= most && w.now < deadline && w.err == nil; w.labour() {
		most = w.ledBy(w.slow)
	}
	if most >= atFirst {
		t.Fatalf("it took all %d leaderships back", most)
	}
	for deadline := w.now + 30*time.Second; w.ledBy(w.slow) <= most; w.sleep(27 * time.Millisecond) {
		if w.writeRound(); w.now > deadline || w.err != nil {
			t.Fatal("it gets no more back, though it is no longer slow")
		}
	}
}
