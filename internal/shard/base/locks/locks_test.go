package locks

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// scene is a table, and a record of the calls that it has made.
type scene struct {
	Table
	t     *testing.T
	calls []string
}

type owner struct {
	*scene
	name string
}

func (o owner) Granted(*Guard) { o.calls = append(o.calls, o.name) }

type follower struct{ owner }

func (f follower) ReachedFront(*Guard) { f.calls = append(f.calls, f.name+" first") }

func (s *scene) acquire(g *Guard, want Outcome) *Guard {
	s.t.Helper()
	g.Key = []byte("key")
	if got := s.Acquire(g); got != want {
		s.t.Fatalf("Acquire gave %d, want %d", got, want)
	}
	return g
}

func (s *scene) write(name string, want Outcome) *Guard {
	s.t.Helper()
	return s.acquire(&Guard{Owner: follower{owner{s, name}}}, want)
}

func (s *scene) transaction(age string, want Outcome) *Guard {
	s.t.Helper()
	return s.acquire(&Guard{Owner: owner{s, age}, Age: []byte(age)}, want)
}

func (s *scene) expect(calls ...string) {
	s.t.Helper()
	if !slices.Equal(s.calls, calls) {
		s.t.Fatalf("the table called %q, want %q", s.calls, calls)
	}
	s.calls = nil
}

func TestALatchGoesInOrderOfArrival(t *testing.T) {
	s := &scene{t: t}
	a, b, c := s.write("a", Held), s.write("b", Waiting), s.write("c", Waiting)
	if s.TryAcquire(&Guard{Key: a.Key}) || !s.TryAcquire(&Guard{Key: []byte("other")}) {
		t.Fatal("TryAcquire must take a free key, and no other")
	}
	s.Release(b)
	s.expect()
	s.Release(a)
	s.expect("c")
	s.Release(c)
	s.write("d", Held)
}

func TestOnlyAFollowerIsGrantedBehindAProposedChange(t *testing.T) {
	s := &scene{t: t}
	a, b, txn, c := s.write("a", Held), s.write("b", Waiting), s.transaction("1", Waiting), s.write("c", Waiting)
	s.Pass(a)
	s.expect("b")
	s.Pass(b)
	s.expect()
	s.Release(a)
	s.expect("b first")
	s.Release(b)
	s.expect("1")
	s.Release(txn)
	s.expect("c")
	s.Pass(c)
	for range MaxHolders - 1 {
		s.Pass(s.write("more", Held))
	}
	s.write("last", Waiting)
	s.Release(c)
	s.expect("more first", "last")
}

func TestATransactionWaitsOnlyForYoungerOnes(t *testing.T) {
	s := &scene{t: t}
	prepared := &Guard{Key: []byte("key"), Age: []byte("5")}
	s.Restore(prepared)
	s.MarkUndecided(prepared)
	s.transaction("6", Refused)
	s.transaction("5", Refused)
	s.transaction("3", Waiting)
	s.transaction("4", Refused) // It would wait for 3, which does not hold the latch yet.
	all := func([]byte) bool { return true }
	if got := s.Undecided(all); len(got) != 1 || got[0] != prepared {
		t.Fatalf("undecided: %v", got)
	}
	s.Release(prepared)
	s.expect("3")
	if got := s.Undecided(all); got != nil {
		t.Fatalf("undecided after the release: %v", got)
	}
}

func TestAnAnswerWaitsForEveryHiddenChangeThatItShows(t *testing.T) {
	var table Table
	a, b := &Guard{Key: []byte("a")}, &Guard{Key: []byte("b")}
	table.Restore(a)
	table.Restore(b)
	table.Hide(a, 7)
	table.Hide(b, 9)
	scan := shard.NewRequest(&wire.Request{}, shard.Address{}, 0, func(*wire.Reply) {})
	if table.HoldBack(scan, &wire.Reply{}, func([]byte) bool { return false }) {
		t.Fatal("an answer that shows neither was held back")
	}
	table.HoldBack(scan, &wire.Reply{}, func([]byte) bool { return true })
	if table.Reveal(b); scan.Answered() || table.OldestHidden() != 7 {
		t.Fatal("the older change no longer counts as hidden")
	}
	if table.Reveal(a); !scan.Answered() || table.OldestHidden() != 0 {
		t.Fatal("something is still hidden")
	}
}

func TestAnUncontendedLatchMakesNoGarbage(t *testing.T) {
	var table Table
	guards := make([]Guard, 20)
	for i := range guards {
		guards[i].Key = fmt.Appendf(nil, "a key that is longer than a small buffer on the stack, %d", i)
	}
	allocations := testing.AllocsPerRun(100, func() {
		for i := range guards {
			table.Acquire(&guards[i])
		}
		for i := range guards {
			table.Release(&guards[i])
		}
	})
	if allocations > 0 || len(table.byKey)+len(table.lines) > 0 {
		t.Fatalf("%v allocations, and %d lines left", allocations, len(table.lines))
	}
}
