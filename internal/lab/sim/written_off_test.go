package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Two of a shard's three machines crash, are given up and replaced. They return together, and reach no member of the shard.
// Their views either are as they were, or say that their replicas are written off.
func TestATablesMajorityThatWasGivenUpServesNobody(t *testing.T) {
	t.Parallel()
	for name, told := range map[string]bool{"it has a later view": true, "it has heard nothing": false} {
		t.Run(name, func(t *testing.T) {
			w := plainWorld(t, 1, func(s *settings) { s.aim = aimAt(6) })
			id := w.makeOneShard()
			holders := w.holders(id)
			last, pair := holders[0], holders[1:]
			for _, m := range pair {
				m.crash(false)
			}
			w.sleep(api.GiveUpWatch) // As the command does.
			w.acceptLoss(&wire.Lost{Nodes: []api.NodeID{pair[0].disk.node, pair[1].disk.node}})
			w.giveUp(pair...)
			w.await("the replacements", func() bool { return len(last.process.host.View().Shard(id).WrittenOff) == 2 })
			w.sleep(time.Second)
			if _, err := w.putOnce(w.trueTime(), 1, false); err != nil {
				w.fail("a write after the give-up: %v", err)
			}

			for _, truth := range w.truths {
				truth.forked = true
			}
			mend := w.breakLinks(func(from, to *machine) bool { return slices.Contains(pair, from) != slices.Contains(pair, to) })
			for _, m := range pair {
				if m.replaying = true; told {
					m.disk.view = last.process.host.View().Whole()
				}
				m.boot()
			}
			w.sleep(5 * time.Second)
			w.truths[id].term = 0 // Or the watch would end the run at the pair's first barrier, before any client had an answer.
			ask := func(first *machine, req *wire.Request) (err error) {
				c, done := w.newClient("client"), false
				c.timeout, c.first = 2*time.Second, first.disk.node
				c.call(id, req, func(_ history.Call, _ *wire.Reply, e error) { err, done = e, true })
				w.await("an answer", func() bool { return done })
				return err
			}
			lacks := func(first *machine, n int64) bool {
				get := &api.GetRequest{Table: orders, Key: fields{"id": n}.Encode()}
				return asRefusal(ask(first, &wire.Request{Op: &wire.Request_Get{Get: get}})).GetCode() == api.Error_NOT_FOUND
			}
			var denied, lost error
			if lacks(pair[0], 1) {
				denied = errors.New("they deny a write that was acknowledged")
			}
			put := &api.WriteRequest{Table: orders, RequestId: schema.NewRequestID(w.trueTime(), 2).Bytes(), Fields: fields{"id": int64(2)}.Encode()}
			acknowledged := ask(pair[0], &wire.Request{Op: &wire.Request_Write{Write: put}}) == nil
			mend()
			w.sleep(10 * time.Second)
			if acknowledged && lacks(last, 2) {
				lost = errors.New("a write that they acknowledged is gone")
			}
			if lacks(last, 1) || !pair[0].hasShelved(id) || !pair[1].hasShelved(id) {
				w.fail("the pair has not given way")
			}
			if err := errors.Join(denied, lost); err != nil {
				t.Error(err)
			}
		})
	}
}
