package test

import (
	"errors"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/chaos"
	"github.com/ledgerline/ledgerline/internal/lab/chaos/workload"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
)

// In these scenes one node's disk goes back to a copy. It then meets only a
// bystander, which was cut off while that node could reach the third.
const bystander, forgetful, third = 0, 1, 2

// longEnough is many times what a cluster needs to answer, if it is going to.
const longEnough = 5 * time.Second

// awaitBrokenLinks allows for links to be given up.
func awaitBrokenLinks() { time.Sleep(8 * time.Second) }

// The last that the bystander heard of a node is just what its copied disk holds.
// It cannot know that the node has gone on since, and has committed with the third.
func TestAPeerThatWasCutOffLetsNoOldDiskIn(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"in the same run": false, "in a later run": true} {
		t.Run(name, func(t *testing.T) {
			onThreeNodes(t, func(s *stage) {
				s.lab.Cluster.Freeze(forgetful)
				lift := s.cutOffBystander()
				time.Sleep(50 * time.Millisecond) // A system call that is under way outlasts the signal.
				restore := s.copyDisk()
				s.lab.Cluster.Thaw(forgetful)
				if restarts {
					awaitBrokenLinks()
					s.lab.Cluster.Terminate(forgetful)
					s.lab.Revive(forgetful)
				}
				write := s.expect(s.settle(s.put(s.lab.Accounts, fields{"id": s.id()})), "")

				restore()
				lift()
				s.Timeout = longEnough
				if read := s.Get(s.lab.Accounts, write.Fields.Pick("id")); read.Answered() {
					t.Errorf("a read without the only node that has the write got %q", read.Failure)
				}
			})
		})
	}
}

// The two partners are away in turn, and the node commits with each. So neither can speak for it alone.
func TestAnOldDiskIsNotLetInByThePartnerThatItLastSawAlone(t *testing.T) {
	onThreeNodes(t, func(s *stage) {
		// It must be back before it is demoted, so its links are broken at once, and not left to time out.
		s.lab.Cluster.Freeze(third)
		s.lab.Network.Reset(third)
		time.Sleep(time.Second)
		s.lab.Kill(forgetful)
		restore := s.copyDisk()
		s.lab.Revive(forgetful)
		s.putMany(s.mustSettle)

		lift := s.cutOffBystander()
		s.lab.Cluster.Thaw(third)
		written := s.putMany(s.mustSettle)

		restore()
		lift()
		s.expectNoAnswers(written)
	})
}

// A node hangs, a copy of its disk is started elsewhere, and later it wakes.
func TestAHungNodeIsFencedByItsCopy(t *testing.T) {
	onThreeNodes(t, func(s *stage) {
		twin, err := s.lab.Cluster.Clone(forgetful)
		s.must(err)
		time.Sleep(longEnough) // For status to notice that the original is silent.
		s.await(func() error {
			_, err := s.lab.Leader(t.Context(), api.CatalogShard)
			return err
		})
		s.lab.Cluster.Freeze(bystander)
		written := s.putMany(s.mustSettle)

		twin.Freeze()
		s.lab.Cluster.Freeze(third)
		s.lab.Network.Reset(bystander)
		s.lab.Revive(forgetful, bystander)
		s.expectNoAnswers(written)
		s.must(twin.Remove())
	})
}

func onThreeNodes(t *testing.T, scene func(*stage)) {
	sideBySide(t)
	cfg := chaos.Config{Workload: workload.Config{Seed: 1, Shards: 6}, Nodes: 3, Dir: t.TempDir(), Binary: localtest.PlainBinary(t), Out: t.Output()}
	err := chaos.Script(t.Context(), cfg, func(lab *chaos.Lab) error {
		scene(&stage{T: t, lab: lab, Caller: lab.Caller("a")})
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

// cutOffBystander also loses what was sent during the cut.
func (s *stage) cutOffBystander() (lift func()) {
	undo := s.lab.Network.Apply(func(from, to int) (bool, time.Duration) { return from == bystander || to == bystander, 0 })
	return func() {
		s.lab.Network.Reset(bystander)
		undo()
	}
}

// copyDisk needs the forgetful node stopped or frozen. Restore leaves the third down.
func (s *stage) copyDisk() (restore func()) {
	dir, copied := s.lab.Cluster.Nodes()[forgetful].Dir, s.TempDir()
	s.must(os.CopyFS(copied, os.DirFS(dir)))
	return func() {
		s.lab.Kill(forgetful, third)
		s.must(errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(copied))))
		_, err := datadir.Adopt(dir) // It then passes for a block-exact snapshot.
		s.must(err)
		s.lab.Revive(forgetful)
	}
}

// putMany sends, all at once, enough new accounts to reach every shard.
func (s *stage) putMany(send func(*api.WriteRequest)) (keys []fields) {
	var wg sync.WaitGroup
	for range 24 {
		id := s.id()
		req := s.put(s.lab.Accounts, fields{"id": id})
		keys = append(keys, fields{"id": id})
		wg.Go(func() { send(req) })
	}
	wg.Wait()
	return keys
}

func (s *stage) mustSettle(req *api.WriteRequest) {
	if write := s.settle(req); write.Failure != "" {
		s.Errorf("with two nodes up a write got %q: %s", write.Failure, write.Message)
	}
}

// expectNoAnswers reads accounts, all at once, while every node that has them is away.
func (s *stage) expectNoAnswers(keys []fields) {
	s.Timeout = longEnough
	var wg sync.WaitGroup
	for _, key := range keys {
		wg.Go(func() {
			if read := s.Get(s.lab.Accounts, key); read.Answered() {
				s.Errorf("a read without the nodes that have the write got %q", read.Failure)
			}
		})
	}
	wg.Wait()
}
