package raftlog

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func TestTheCacheCanBeCutToSomeBytes(t *testing.T) {
	l := &Log{}
	for i := range uint64(10) {
		l.cache = append(l.cache, &raftpb.Entry{Index: new(i + 1), Data: make([]byte, 100)})
	}
	for bytes, want := range map[int]uint64{0: 10, 350: 7, 1000: 0} {
		if got := l.CachedBeyond(bytes); got != want {
			t.Errorf("for %d bytes it would release up to %d, want %d", bytes, got, want)
		}
	}
}
