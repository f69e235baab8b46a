package query

import (
	"bytes"
	"slices"

	"github.com/ledgerline/ledgerline/internal/shard/index/state"
)

// A reading takes entries without a break, so they, their marks and leases, and the lag are all of one moment.
// A record that belongs in a page all along has an entry in every such reading, wherever it moves meanwhile.
// Two readings of neighbouring ranges would miss one that moved from the second range into the first. So a page
// that needs more entries reads again from its beginning, and passes over the records that it has already met.

const (
	// Each further reading of a page takes this many times as much, so that all of them cost little more than the last.
	readingStep = 4
	// candidateBytes is what a candidate holds besides its key.
	candidateBytes = 96
)

// candidate is an entry that waits for its record to be checked. It has no fields.
type candidate struct {
	state.Entry
	// leastBytes is the room that its record needs at least, since a record has all that its entry has.
	leastBytes int
	// absent says that a hidden change names the entry, and that the reading did not find it.
	// Its check only waits until that change is revealed. Any entry that the record has now makes its row.
	absent bool
}

// reading is the one that is under way. As variables of a closure, its fields would each be allocated.
type reading struct {
	// It may take so many more entries, and bytes of their fields.
	want, fieldBytes  int
	keyBytes, skipped int
	last              []byte
}

// read takes up to want entries of [lo, hi), and no further one once their fields have some size. It keeps the trusted
// ones as rows, and makes the others pending. It returns false if the request has failed.
func (sc *scan) read(lo, hi []byte, want, fieldBytes int) bool {
	s := sc.server
	if !sc.beginReading() {
		return false
	}
	rowsBefore := len(sc.found)
	sc.readTo, sc.reading = nil, reading{want: want, fieldBytes: fieldBytes}
	s.entries.Scan(sc.plan.Plan, lo, hi, sc.take)
	sc.skipped, sc.reading = sc.reading.skipped, reading{}
	if sc.plan.LookBack > 0 {
		sc.addDeparted(lo, hi)
	}
	sc.addHidden(s.entries.Hidden(lo, hi), rowsBefore)
	return true
}

// take is shown the next entry of a reading, and reports whether that goes on.
func (sc *scan) take(e state.Entry, trusted bool) bool {
	r := &sc.reading
	// An entry's included fields may trail its record, so they satisfy no filter.
	trusted = trusted && !sc.plan.Whole && !sc.plan.Filtered()
	// A trusted row in reserve for each one in doubt usually saves a second reading.
	enough := r.want <= 0 && (!trusted || -r.want >= len(sc.pending))
	spent := sc.checked+len(sc.pending) >= sc.maxChecked() || r.skipped >= maxSkipped
	if enough || spent || r.fieldBytes <= 0 || r.keyBytes >= sharedRoundBytes {
		sc.readTo = r.last
		return false
	}
	r.last = e.Key
	switch {
	case !sc.plan.Spans(e.Key):
		r.skipped++
		return true
	case sc.hasMet(e):
		return true
	case trusted:
		sc.found = append(sc.found, e)
	default:
		sc.pending, r.keyBytes = append(sc.pending, candidateOf(e)), r.keyBytes+len(e.Key)
	}
	r.want, r.fieldBytes = r.want-1, r.fieldBytes-len(e.Fields)
	return true
}

// beginReading returns false if the request has failed.
func (sc *scan) beginReading() bool {
	s := sc.server
	if err := s.state.Refusal(s.env.View()); err != nil {
		sc.req.Fail(err)
		return false
	}
	sc.lag = max(sc.lag, s.entries.Lag())
	s.entries.NoteBasis(&sc.req.Basis)
	return true
}

// candidateOf copies the key, which may share its memory with large fields.
func candidateOf(e state.Entry) candidate {
	entry := state.Entry{Key: bytes.Clone(e.Key), RecordAt: e.RecordAt}
	return candidate{Entry: entry, leastBytes: len(e.Fields) + usualRecordBytes/2}
}

// addHidden makes the entries of hidden changes pending, as far as the last reading went. That reading's rows follow
// so many others. The checks are answered only once the changes are revealed, so the page shows none of them too early.
func (sc *scan) addHidden(hidden []state.Entry, rowsBefore int) {
	p := sc.plan.Plan
	for _, e := range hidden {
		at, isPending := slices.BinarySearchFunc(sc.pending, e.Key, func(c candidate, key []byte) int { return order(p, c.Key, key) })
		if isPending || before(p, sc.readTo, e.Key) || !p.Spans(e.Key) || sc.hasMet(e) {
			continue
		}
		c := candidateOf(e)
		row := slices.IndexFunc(sc.found[rowsBefore:], func(row state.Entry) bool { return bytes.Equal(row.Key, e.Key) })
		if c.absent = row < 0; !c.absent {
			sc.found = slices.Delete(sc.found, rowsBefore+row, rowsBefore+row+1)
		}
		sc.pending = slices.Insert(sc.pending, at, c)
	}
}

func (sc *scan) hasMet(e state.Entry) bool {
	return sc.met != nil && sc.met[string(sc.plan.RowID(e.Key, e.RecordAt))]
}

func (sc *scan) meet(e state.Entry) { sc.meetRow(string(sc.plan.RowID(e.Key, e.RecordAt))) }

func (sc *scan) meetRow(id string) {
	if sc.met == nil {
		sc.met = map[string]bool{}
	}
	if !sc.met[id] {
		sc.met[id], sc.metBytes = true, sc.metBytes+len(id)+candidateBytes/2
	}
}

// readAgain follows a reading that has left the page so many rows short.
func (sc *scan) readAgain(missing int) {
	for _, row := range sc.found {
		sc.meet(row)
	}
	sc.spare = min(max(missing/4, readingStep*sc.spare, 1), DefaultMaxChecked)
	want, fieldBytes := missing+sc.spare, sc.plan.roundBytes
	if sc.plan.Filtered() {
		// Candidates keep no fields, so only the work bounds those.
		sc.spare = max(sc.spare, maxChecks)
		want, fieldBytes = max(want, sc.spare), max(fieldBytes, min(readingStep*sc.checkedBytes, maxCheckedBytes-sc.checkedBytes))
	}
	if sc.read(sc.plan.Lo, sc.plan.Hi, want, fieldBytes) {
		sc.round()
	}
}
