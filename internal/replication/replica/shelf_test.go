package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// Each trim of the log reads into memory what a replica still needs, and writes it again.
func TestAShelvedReplicaKeepsOnlyTheEntriesThatItCouldNotApply(t *testing.T) {
	const committed, last = 40, 42
	for name, shelve := range map[string]func(*replica){
		"itself": func(r *replica) { r.set.shelf.add(r) },
		"a copy": func(r *replica) { r.empty(true) },
	} {
		r := foundedBy(t, 1, 2, 3)
		for r.log.LastIndex() < last {
			r.log.Append([]*raftpb.Entry{{Index: new(r.log.LastIndex() + 1), Term: new(uint64(2)), Data: make([]byte, 100<<10)}})
		}
		r.log.SetHardState(2, 0, committed)
		r.startRaft()
		s, space := r.set, r.meta.Space
		shelve(r.replica)
		s.Logs.Submit(nil)
		s.Save()(1 << 20)
		log, applied := s.shelf.replicas[0].log, AppliedIn(s.Engine, space)
		if applied != committed || log.FirstIndex() != committed+1 || log.LastIndex() != last {
			t.Errorf("%s: the state is at %d, and the log goes from %d to %d", name, applied, log.FirstIndex(), log.LastIndex())
		}
	}
}
