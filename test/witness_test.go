package test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/chaos"
	"github.com/ledgerline/ledgerline/internal/chaos/workload"
	"github.com/ledgerline/ledgerline/internal/local/localtest"
)

// The last that the witness heard of a node is just what its copied disk holds.
// It cannot know that the node has run since, and has committed with the third.
func TestAWitnessThatWasCutOffLetsNoOldDiskIn(t *testing.T) {
	const witness, old, knows = 0, 1, 2
	cfg := chaos.Config{Workload: workload.Config{Seed: 1, Shards: 6}, Nodes: 3, Dir: t.TempDir(), Binary: localtest.PlainBinary(t), Out: t.Output()}
	err := chaos.Script(t.Context(), cfg, func(lab *chaos.Lab) error {
		s := &stage{T: t, lab: lab, Witness: lab.Witness("a")}
		dir, copied := lab.Cluster.Nodes()[old].Dir, t.TempDir()
		lab.Cluster.Terminate(old)
		lift := lab.Network.Apply(func(from, to int) (bool, time.Duration) { return from == witness || to == witness, 0 })
		err := os.CopyFS(copied, os.DirFS(dir))
		lab.Revive(old)
		write := s.settle(s.put(lab.Accounts, fields{"id": s.id()}))

		lab.Kill(old, knows)
		err = errors.Join(err, os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(copied)))
		lab.Revive(old)
		lab.Network.Reset(witness)
		lift()
		s.Timeout = 5 * time.Second
		if read := s.Get(lab.Accounts, write.Fields.Pick("id")); write.Failure != "" || read.Answered() {
			t.Errorf("the write got %q, and a read without the only node that has it got %q", write.Failure, read.Failure)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
