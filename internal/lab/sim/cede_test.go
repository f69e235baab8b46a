package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// One machine has too much work for its speed, which is no sickness.
func TestALaneThatStaysBehindCedesLeadershipsUntilItHasRecovered(t *testing.T) {
	t.Parallel()
	const shards = 15 // So some lane leads two.
	w := plainWorld(t, 1, func(s *settings) { s.networkDelay = 16 * time.Millisecond })
	create := &api.CreateTable{Name: users, Key: []string{"id"}, Shards: shards}
	w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: create}}, func() {})
	w.await("the table", func() bool { return w.altering == 0 })
	w.rest()
	ledBy := func(m *machine) (count int) {
		for _, r := range w.view.TableNamed(users).Ranges {
			if leader := w.truths[r.Shard].leader(); leader != nil && leader.machine == m {
				count++
			}
		}
		return count
	}
	slow := w.machines[0]
	for _, m := range w.machines {
		if ledBy(m) > ledBy(slow) {
			slow = m
		}
	}
	atFirst, slowUntil := ledBy(slow), w.now+11*time.Second
	slow.cpuShare = 1

	load, c := newWorkload(w), w.newClient("client")
	c.timeout = 2 * time.Second
	least := atFirst
	for id := int64(0); w.now < slowUntil && w.err == nil; {
		for range 4 * shards {
			id++
			c.write(load.newWrite(api.WriteRequest_PUT, users, fields{"id": id}, fields{}), func(*api.WriteReply) {})
		}
		slow.process.freeze(25 * time.Millisecond)
		w.wait(27*time.Millisecond, func() bool { return false })
		if least = min(least, ledBy(slow)); ledBy(slow) > least {
			t.Fatal("it was handed a leadership back while it was behind")
		}
	}
	if least == 0 || least == atFirst {
		t.Fatalf("it has kept %d of its %d leaderships", least, atFirst)
	}
	w.await("its leaderships to return", func() bool { return ledBy(slow) > least })
}
