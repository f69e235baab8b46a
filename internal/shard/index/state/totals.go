package state

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// An index that keeps totals has a row for each value with entries: their number (a varint), and then their sums with
// a space between two. It changes with each entry that is stored or deleted, by the difference from the entry that was there.
// Once the build is ready, each change comes once and in order, and says what that was. Before then, and for a repair, the entry is read.

func totalsKey(dst, value []byte) []byte { return append(append(dst, totalsPrefix), value...) }

func (s *State) encodeTotals(dst []byte, t schema.Tally) []byte {
	return append(binary.AppendUvarint(dst, uint64(t.Count)), strings.Join(t.Sums(s.Schema.KeptSums()), " ")...)
}

// Totals returns the tally of a value's stored entries. The index must keep totals.
func (s *State) Totals(value []byte) schema.Tally {
	row := s.space.Get(totalsKey(nil, value))
	count, n := binary.Uvarint(row)
	t, err := schema.ParseTally(count, strings.Fields(string(row[n:])))
	invariant.Check(err == nil, "stored totals are numbers")
	return t
}

// keepTotals must come just before a mutation is stored.
func (m *Machine) keepTotals(change *wire.Mutation) {
	replaced := change.Amounts
	if len(replaced) == 0 {
		old, _ := m.Get(change.Key)
		replaced = m.Schema.Amounts(old.Fields)
	}
	tally := func(t *schema.Tally) {
		if t.TakeOut(replaced); change.Op == wire.Mutation_PUT {
			m.Schema.Tally(t, change.Fields, 1)
		}
	}
	value := m.Schema.ValueOf(change.Key)
	totals := m.Totals(value)
	tally(&totals)
	if m.key = totalsKey(m.key[:0], value); totals.Count <= 0 {
		m.saved.Lost = m.saved.Lost || totals.Count < 0 // The entries have drifted from the table, and the totals with them.
		m.space.Delete(m.key)
	} else {
		m.value = m.encodeTotals(m.value[:0], totals)
		m.space.Set(m.key, m.value)
	}
	for _, r := range m.recounts {
		if Within(change.Key, value, r.next) && bytes.HasPrefix(r.next, value) {
			tally(&r.tally)
		}
	}
}

// maxRecounts is how many of the places at which scans have stopped a replica remembers.
const maxRecounts = 8

// recount is the tally of a value's entries before some key. It follows their changes, so that a value of any size can be
// added up a piece at a time while writes go on. It is not replicated.
type recount struct {
	next  []byte
	tally schema.Tally
}

// Audit compares the kept totals with the entries of one piece of a scan.
type Audit struct {
	state *State
	// From is where the piece must begin. That is the beginning of a value, if the replica did not see the piece before.
	From    []byte
	tallies map[string]*schema.Tally // by value
}

// NewAudit is for a piece that is to begin at some key. The state must not change until its End.
func (s *State) NewAudit(from []byte) *Audit {
	a := &Audit{state: s, From: from, tallies: map[string]*schema.Tally{}}
	if !s.Schema.KeepsTotals() {
		return a
	}
	if at := slices.IndexFunc(s.recounts, func(r *recount) bool { return bytes.Equal(r.next, from) }); at >= 0 {
		a.tallyOf(from).Add(s.recounts[at].tally)
	} else {
		a.From = s.Schema.ValueOf(from)
	}
	return a
}

func (a *Audit) tallyOf(key []byte) *schema.Tally {
	value := a.state.Schema.ValueOf(key)
	if a.tallies[string(value)] == nil {
		a.tallies[string(value)] = &schema.Tally{}
	}
	return a.tallies[string(value)]
}

// Add takes each of the piece's entries.
func (a *Audit) Add(e Entry) {
	if x := a.state.Schema; x.KeepsTotals() {
		x.Tally(a.tallyOf(e.Key), e.Fields, 1)
	}
}

// End takes the key at which the next piece begins, or nil. Of the values that have ended, it returns those whose totals are wrong.
func (a *Audit) End(next []byte) (wrong [][]byte) {
	s := a.state
	if !s.Schema.KeepsTotals() {
		return nil
	}
	end := []byte{totalsPrefix + 1}
	if next != nil {
		end = totalsKey(nil, s.Schema.ValueOf(next))
		others := slices.DeleteFunc(s.recounts, func(r *recount) bool { return bytes.Equal(r.next, next) })
		s.recounts = append(others[max(len(others)+1-maxRecounts, 0):], &recount{bytes.Clone(next), *a.tallyOf(next)})
		delete(a.tallies, string(end[1:]))
	}
	const mostListed = 1000
	s.space.Scan(totalsKey(nil, s.Schema.ValueOf(a.From)), end, false, func(key, row []byte) bool {
		if !bytes.Equal(row, s.encodeTotals(nil, *a.tallyOf(key[1:]))) {
			wrong = append(wrong, bytes.Clone(key[1:]))
		}
		delete(a.tallies, string(key[1:]))
		return len(wrong) < mostListed
	})
	for value, t := range a.tallies {
		if t.Count != 0 && s.space.Get(totalsKey(nil, []byte(value))) == nil {
			wrong = append(wrong, []byte(value))
		}
	}
	slices.SortFunc(wrong, bytes.Compare)
	return wrong
}
