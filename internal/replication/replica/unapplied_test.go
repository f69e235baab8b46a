package replica

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestAPendingValueReportReadsMoreUnappliedCommandsThanItHoldsAtOnce(t *testing.T) {
	store, err := raftlog.Open(raftlog.Config{FS: vfs.NewMem(), Dir: "log", SegmentBytes: 4 << 20, RetainBytes: 64 << 20})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = store.Close() })
	r := &replica{set: &Set{}, log: store.NewWriter().Create(1), applied: &wire.Applied{Index: 1}}
	var logged, visited []byte
	for term, i := uint64(1), byte(1); i <= 3*maxUndecidedBytes>>20; i++ {
		index, data := uint64(i), protowire.AppendBytes(nil, bytes.Repeat([]byte{i}, 1<<20))
		r.log.Append([]*raftpb.Entry{{Term: &term, Index: &index, Data: data}})
		logged = append(logged, i)
	}
	ok := pending{r}.visitUnapplied(func(command []byte) bool {
		visited = append(visited, command[0])
		return true
	})
	if !ok || !bytes.Equal(visited, logged[1:]) {
		t.Errorf("it has read the commands %v, and says that those are all: %t", visited, ok)
	}
}
