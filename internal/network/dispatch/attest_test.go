package dispatch

import (
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/network/router"
	"github.com/ledgerline/ledgerline/internal/sys/bubble"
)

// attestingShard is three nodes, of which the first leads in term 7. Its pages say whether they were made under a proviso.
type attestingShard struct {
	*Dispatcher
	// A follower, by its node, attests to this term. With 0 it refuses, and with -1 it is silent.
	terms, asked [4]atomic.Int64
	// The followers' clocks show these times. The leader expects bound, and counts its consistent pages.
	clocks            [4]atomic.Int64
	bound, consistent atomic.Int64
	login             bool
}

const attestedShard = 5

// newAttestingShard needs a bubble. On a real clock, a stall of the machine would make sound followers seem late.
func newAttestingShard(t *testing.T) *attestingShard {
	var network bubble.Network
	s := &attestingShard{Dispatcher: New(Config{Dial: network.Dial})}
	t.Cleanup(s.Close)
	delta := &api.Delta{Version: 1, Format: version.Format6, Shards: []*api.Shard{{Id: attestedShard, PreferredLeader: 1}}}
	for id := api.NodeID(1); id <= 3; id++ {
		listener := network.Listen()
		t.Cleanup(func() { listener.Close() })
		go func() {
			if conn, err := listener.Accept(); err == nil {
				s.serve(id, conn)
			}
		}()
		s.terms[id].Store(7)
		delta.Nodes = append(delta.Nodes, &api.Node{Id: id, Address: listener.Addr().String()})
		delta.Shards[0].Members = append(delta.Shards[0].Members, &api.Member{Node: id, Replica: api.ReplicaID(id)})
	}
	s.salt = 1 // It asks node 2 first.
	s.Adopt(new(topology.View).Apply(delta))
	if s.ask(t) {
		t.Fatal("a follower was asked before its link was open")
	}
	if synctest.Wait(); s.link(2).open.Load() == nil || s.link(3).open.Load() == nil {
		t.Fatal("the followers' links are not open")
	}
	return s
}

func (s *attestingShard) serve(node api.NodeID, conn net.Conn) {
	defer conn.Close()
	read := func() []byte {
		var size uint32
		if binary.Read(conn, binary.BigEndian, &size) != nil {
			return nil
		}
		message := make([]byte, size)
		_, _ = io.ReadFull(conn, message)
		return message
	}
	write := func(reply *api.NativeReply) {
		message, _ := reply.MarshalVT()
		_, _ = conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(message))), message...))
	}
	_, _ = conn.Read(make([]byte, 1))
	read()
	write(&api.NativeReply{})
	for message := read(); message != nil; message = read() {
		var req api.NativeRequest
		_ = req.UnmarshalVTUnsafe(message)
		reply := &api.NativeReply{Id: req.Id}
		if req.Query.GetConsistent() {
			s.consistent.Add(1)
		}
		switch term := s.terms[node].Load(); {
		case req.Attest != nil:
			if s.asked[node].Add(1); term < 0 {
				continue
			} else if term > 0 && req.Attest.Leader == 1 {
				reply.Attestation = &api.Attestation{Replica: req.Attest.Replica, Term: api.Term(term), Clock: s.clocks[node].Load()}
			}
		case req.Query != nil && node != 1:
			continue
		case req.Attester != 0:
			reply.Query = &api.QueryReply{StoppedEarly: true}
			reply.Proviso = &api.Proviso{Term: 7, Followers: []*api.Proviso_Follower{{Replica: 2, Latest: s.bound.Load()}, {Replica: 3, Latest: s.bound.Load()}}}
		case req.Query != nil:
			reply.Query = &api.QueryReply{}
		}
		write(reply)
	}
}

func (s *attestingShard) ask(t *testing.T) (underProviso bool) {
	t.Helper()
	k := s.newCall()
	k.request.Query = &api.QueryRequest{}
	to := target{shard: attestedShard, attested: true, login: s.login}
	reply, err := k.do(t.Context(), func(*topology.View) (target, error) { return to, nil })
	if err != nil {
		t.Fatal(err)
	}
	synctest.Wait() // The followers have then counted their questions.
	return reply.Query.StoppedEarly
}

func TestAnAnswerUnderAProvisoStandsOnlyIfAFollowerBearsItOut(t *testing.T) {
	for name, c := range map[string]struct {
		second, third int64
		stands        bool
	}{
		"both agree":                    {7, 7, true},
		"the first to be asked is mute": {-1, 7, true},
		"the first to be asked refuses": {0, 7, true},
		"both know a later term":        {8, 8, false},
		"both refuse":                   {0, 0, false},
		"both are mute":                 {-1, -1, false},
		"one knows better, one is mute": {8, -1, false},
	} {
		bubble.Run(t, name, func(t *testing.T) {
			s := newAttestingShard(t)
			s.terms[2].Store(c.second)
			s.terms[3].Store(c.third)
			if stands := s.ask(t); stands != c.stands {
				t.Errorf("the answer stands: %v", stands)
			}
		})
	}
}

func TestAProvisoHoldsOnlyByAnAttestationThatFitsInEveryPart(t *testing.T) {
	proviso := &api.Proviso{Term: 7, VectorHash: 1, Followers: []*api.Proviso_Follower{{Replica: 2, Run: 3, Earliest: 10, Latest: 20}}}
	fitting := &api.Attestation{Replica: 2, Term: 7, VectorHash: 1, Run: 3, Clock: 20}
	if !proviso.HoldsBy(fitting) || proviso.HoldsBy(nil) {
		t.Fatal("a fitting attestation is refused, or none is needed")
	}
	for name, spoil := range map[string]func(*api.Attestation){
		"another replica":        func(a *api.Attestation) { a.Replica++ },
		"a later term":           func(a *api.Attestation) { a.Term++ },
		"another crash vector":   func(a *api.Attestation) { a.VectorHash++ },
		"another run":            func(a *api.Attestation) { a.Run++ },
		"a later clock":          func(a *api.Attestation) { a.Clock++ },
		"a clock that was reset": func(a *api.Attestation) { a.Clock = 9 },
	} {
		a := fitting.CloneVT()
		if spoil(a); proviso.HoldsBy(a) {
			t.Errorf("it holds by %s", name)
		}
	}
}

// To adopt a later view wakes every stripe's calls, and so takes the lock under which a try is sent.
func TestAnInquiryDoesNotAdoptItsNodesLaterView(t *testing.T) {
	node := &refusingNode{}
	node.latest.Store(new(topology.View).Apply(&api.Delta{Version: 1}))
	d := New(Config{Local: node, Timeout: time.Minute})
	k := d.newCall()
	k.stripe = d.stripeOf(k.routed.Shard)
	node.latest.Store(new(topology.View).Apply(&api.Delta{Version: 2}))
	asked := make(chan struct{})
	go func() {
		defer close(asked)
		k.stripe.mu.Lock()
		defer k.stripe.mu.Unlock()
		k.inquire(router.Try{Node: 2})
	}()
	select {
	case <-asked:
		d.Close()
	case <-time.After(10 * time.Second):
		t.Fatal("it waits for the lock that it holds")
	}
}

func TestQueriesDoNotEachRunTwiceBesideFollowersThatAreLate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const queries = 100
		s := newAttestingShard(t)
		s.terms[2].Store(0)
		s.terms[3].Store(0)
		for range queries {
			s.ask(t)
		}
		if asked := s.asked[2].Load() + s.asked[3].Load(); asked != 2 {
			t.Errorf("%d queries asked for %d attestations that did not come", queries, asked)
		}
	})
}

// If the inquiry served another query by then, an attestation from before that query began would count for it.
func TestAnInquiryIsNotUsedAgainWhileAFollowerMayStillAnswerIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newAttestingShard(t)
		s.terms[2].Store(-1)
		s.ask(t)
		time.Sleep(2 * attestationPatience)
		if synctest.Wait(); len(s.timer.held.open) > 0 {
			t.Fatal("the timer still holds the inquiry")
		}
		l := s.link(2)
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.owed.inquiries != 1 {
			t.Fatalf("%d inquiries wait for the silent follower", l.owed.inquiries)
		}
		for w := range l.owed.all() {
			if holders := w.inquiry.holders.Load(); holders != 1 {
				t.Errorf("the inquiry has %d holders", holders)
			}
		}
	})
}
