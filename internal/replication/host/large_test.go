package host

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/sched"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// tenants is a site whose shard takes every write, and leaves the answers to the test.
type tenants struct {
	*site
	large   []*shard.Request // those that have reached the shard
	refused int
}

type taker struct {
	idle
	tenants *tenants
}

func (t taker) Read(shard.Replica) shard.Reader { return t.tenants }

func (s *tenants) Read(req *shard.Request) bool {
	if len(req.GetWrite().Fields) > 0 {
		s.large = append(s.large, req)
	}
	return true
}

func newTenants(t *testing.T) *tenants {
	s := &tenants{site: newSite(t)}
	s.cfg.Open = func(api.ShardID, api.Shard_Kind, kv.Space, []byte) shard.Machine { return taker{tenants: s} }
	s.cfg.Run, s.disk = 0, vfs.NewCrashableMem()
	s.restart()
	return s
}

func (s *tenants) put(account uint64, count, bytes int) {
	write := &wire.Request_Write{Write: &api.WriteRequest{Fields: make([]byte, bytes)}}
	for range count {
		s.Submit(ownShard, &wire.Request{Account: account, Op: write}, nil, func(reply *wire.Reply) {
			if reply.GetError().GetCode() == api.Error_OVERLOADED {
				s.refused++
			}
		})
	}
	s.settle()
}

func (s *tenants) expect(when string, accounts ...uint64) {
	s.t.Helper()
	s.settle()
	var got []uint64
	for _, req := range s.large {
		got = append(got, req.Account)
	}
	if !slices.Equal(got, accounts) {
		s.t.Fatalf("%s, large writes of the accounts %v have begun, and not of %v", when, got, accounts)
	}
}

const largeBytes = 400_000

func TestATenantThatIsAloneTakesNoTurns(t *testing.T) {
	s := newTenants(t)
	s.put(1, 1, 0)
	s.put(1, 3, largeBytes)
	s.expect("beside its own small write", 1, 1, 1)

	large := s.large[0].Request
	if s.put(2, 1, 0); !s.workers[0].mustTakeTurn(ownShard, large) {
		t.Error("it takes no turn beside another tenant")
	}
	if s.now += sharedFor; s.workers[0].mustTakeTurn(ownShard, large) {
		t.Error("it takes a turn after the other has stopped")
	}
}

func TestLargeWritesTakeTurnsBesideAnotherTenant(t *testing.T) {
	s := newTenants(t)
	s.put(9, 1, 0)
	s.put(1, 6, largeBytes)
	s.put(2, 1, largeBytes)
	s.expect("at first", 1)
	s.large[0].Reply(&wire.Reply{})
	s.expect("after an answer", 1, 1)
	s.now += turnAwaitsAnswer
	s.expect("after a turn without an answer", 1, 1, 2)
	s.large[1].Reply(&wire.Reply{})
	s.expect("after its late answer", 1, 1, 2)

	s.now += maxLargeWait
	if s.settle(); s.refused < 3 {
		t.Errorf("%d writes are refused after a long wait", s.refused)
	}
	began := false
	s.now += turnAwaitsAnswer
	s.settle()
	if s.largeWrites.Add(&sched.LargeWrite{Begin: func() { began = true }}); !began {
		t.Error("a write that was refused has kept its turn")
	}
}

func TestATurnLastsWhileTheLogHoldsLargeWrites(t *testing.T) {
	s := newTenants(t)
	s.put(9, 1, 0)
	s.put(1, 2, largeBytes)
	log := s.cfg.Logs.NewWriter()
	log.Create(99).Append([]*raftpb.Entry{{Index: new(uint64(1)), Term: new(uint64(1)), Data: make([]byte, largeBytes)}})
	log.Submit(nil)
	s.large[0].Reply(&wire.Reply{})
	if s.turns(); len(s.large) > 1 {
		t.Error("the next write has begun before the sync")
	}
	s.settle()
	s.now += logPoll
	s.expect("after the sync", 1, 1)
}

// A turn that came any later would be of no use, and the write's outcome would be unknown.
func TestALargeWriteWithAShortTimeoutIsRefusedWhileItHasTimeLeft(t *testing.T) {
	s := newTenants(t)
	s.put(9, 1, 0)
	s.put(1, 6, largeBytes)
	var answer *wire.Reply
	write := &wire.Request_Write{Write: &api.WriteRequest{Fields: make([]byte, largeBytes)}}
	s.Submit(ownShard, &wire.Request{Account: 1, TimeoutMs: 20, Op: write}, nil, func(reply *wire.Reply) { answer = reply })
	s.settle()
	s.now += 10 * time.Millisecond
	if s.settle(); answer.GetError().GetCode() != api.Error_OVERLOADED {
		t.Errorf("after half of its time it has the answer %v", answer)
	}
}
