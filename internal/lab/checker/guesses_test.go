package checker

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
)

func (s *script) appends(from, to int, entry string) call {
	c := s.update(from, to, 1, rec{"stamp": entry})
	list := &api.Operand{Op: api.Operand_CONCAT, Operands: []*api.Operand{history.Field("list"), history.Literal(history.NewList(entry))}}
	c.Actions = []*api.Action{{Op: api.Action_SET, Path: &api.Path{Dotted: "list"}, Operand: list}}
	return c
}

// Five of forty open appends have happened, and not in the order of their sending.
func TestAKeyWithManyOpenWritesIsDecided(t *testing.T) {
	s := newScript()
	s.Indexes = nil
	s.put(0, 1, rec{"id": int64(1), "list": history.NewList()}).ok(1)
	for i := range 40 {
		s.appends(10+i, 11+i, fmt.Sprint("e", i)).unknown()
	}
	s.get(100, 101, 1).row(rec{"id": int64(1), "stamp": "e3", "list": history.NewList("e31", "e7", "e39", "e20", "e3")}, 9)
	if err := History(&s.History, Options{Timeout: 20 * time.Second}).Err(); err != nil {
		t.Fatal(err)
	}
}

// randomKey tells a few calls of one key, whose answers are drawn with no regard to each other.
func randomKey(rng *rand.Rand) *life {
	s := newScript()
	for n := range 7 {
		from, version := rng.IntN(12), api.LSN(n+1)
		to, record := from+rng.IntN(6), rec{"id": int64(1), "a": rng.Int64N(2)}
		switch rng.IntN(7) {
		case 0:
			s.put(from, to, record).ok(version)
		case 1:
			s.update(from, to, 1, rec{"b": true}).ok(version).row(with(record, "b", true), version)
		case 2:
			s.get(from, to, 1).fails(history.NotFound)
		case 3:
			s.put(from, to, record).ifAbsent().fails(history.ConditionFailed)
		case 4:
			s.delete(from, to, 1).unknown()
		default:
			s.put(from, to, record).unknown()
		}
	}
	t := &table{Table: s.Tables[0], byKey: map[string]*life{}}
	for _, op := range s.Ops {
		t.add(op)
	}
	return t.lives[0]
}

func TestGuessingGivesTheVerdictOfTheFullSearch(t *testing.T) {
	rng, guessed, wrong := rand.New(rand.NewPCG(1, 2)), 0, 0
	const histories = 5000
	for range histories {
		c, l := &checker{Report: &Report{}, Options: Options{Timeout: time.Minute}}, randomKey(rng)
		c.tokens = map[string][]tokenWrite{}
		c.reconstruct(l)
		seen, full := append(versionedSteps(l), otherSteps(l)...), search[register]{equal: register.equal}
		want := full.finds(withoutSpanningReads(slices.Concat(seen, openSteps(l))), c.Timeout) == porcupine.Ok
		if got := c.guessOrder(l, seen); got != want {
			t.Fatalf("got %v for%s", got, c.list(l.tries))
		}
		if !want {
			wrong++
		} else if full.finds(withoutSpanningReads(seen), c.Timeout) != porcupine.Ok {
			guessed++
		}
	}
	if min(guessed, wrong) < histories/10 {
		t.Errorf("of %d histories %d need an open write and %d are wrong, which shows little", histories, guessed, wrong)
	}
}
