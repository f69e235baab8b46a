package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
)

// rewriter stores a large row for each small command.
type rewriter struct {
	blank
	space       kv.Space
	mostPending int
}

func (m *rewriter) Apply(command []byte) any {
	m.space.Set(command, make([]byte, 400_000))
	m.mostPending = max(m.mostPending, m.space.Pending())
	return nil
}

func TestSmallEntriesThatWriteLargeRowsAreAppliedInLittleMemory(t *testing.T) {
	g := foundedBy(t, 1, 2, 3)
	machine, batch := &rewriter{space: g.space}, &raftpb.Message{}
	g.machine = machine
	for i := range byte(100) {
		e := &raftpb.Entry{Index: new(g.log.LastIndex() + 1), Term: new(uint64(2)), Data: protowire.AppendBytes(nil, []byte{10, i})}
		g.log.Append([]*raftpb.Entry{e})
		batch.Entries = append(batch.Entries, e)
	}
	if g.apply(batch); machine.mostPending == 0 || machine.mostPending > 5<<20 {
		t.Errorf("%d bytes waited for the engine", machine.mostPending)
	}
}
