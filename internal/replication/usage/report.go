package usage

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

// maxNameBytes cuts the name of a long key or value. Its digest still tells it from others.
const maxNameBytes = 256

// Report returns the lane's work of the last seconds. Any goroutine may ask, also while the lane hangs.
func (m *Meter) Report(by api.TopRequest_By) *wire.Usage {
	now := m.clock.Now()
	since := max(now.Truncate(periodLength)-(periods-1)*periodLength, 0)
	entries, tables := m.collect(by, since)
	seconds := max(now-since, time.Second).Seconds()

	report := &wire.Usage{}
	for digest, e := range entries {
		heldUp := e.time - e.steadyTime()
		report.Rows = append(report.Rows, &wire.UsageRow{
			Digest: digest, Table: e.table, Index: e.index, Operation: e.operation, Name: spell(e.fields, e.encoded), Account: e.leader,
			Time: e.steadyTime().Seconds() / seconds, Lead: max(e.lead-heldUp.Seconds(), 0) / seconds, CallsPerSecond: float64(e.calls) / seconds,
		})
	}
	for id, t := range tables {
		report.Tables = append(report.Tables, &wire.UsageRow{
			Digest: uint64(id), Table: id, Time: t.time.Seconds() / seconds, CallsPerSecond: float64(t.calls) / seconds,
		})
	}
	return report
}

// collect adds up the periods. It only copies under the lock, since the lane may be waiting for that.
func (m *Meter) collect(by api.TopRequest_By, since time.Duration) (map[uint64]entry, map[api.TableID]tally) {
	copies, tables := make([]entry, 0, periods*sets*ways), map[api.TableID]tally{}
	m.recorded.Lock()
	for _, p := range m.recorded.periods {
		if p == nil || p.began < since {
			continue
		}
		for _, e := range p.by[by].all {
			copied := *e
			copied.encoded = bytes.Clone(e.encoded)
			copies = append(copies, copied)
		}
		for id, t := range p.tables {
			tables[id] = tables[id].plus(t)
		}
	}
	m.recorded.Unlock()

	entries := map[uint64]entry{}
	for _, e := range copies {
		digest := e.digest()
		others := entries[digest]
		e.tally = e.plus(others.tally)
		e.vote(others.leader, others.lead)
		entries[digest] = e
	}
	return entries, tables
}

// spell writes a key or a value as the commands take it: `merchant_id=7 status=open`.
func spell(fields []string, encoded []byte) string {
	var pairs []string
	for name, v := range keys.Document(fields, encoded).All() {
		pairs = append(pairs, string(name)+"="+spellValue(v))
	}
	text := strings.Join(pairs, " ")
	if len(text) > maxNameBytes {
		text = strings.ToValidUTF8(text[:maxNameBytes], "") + "…"
	}
	return text
}

// spellValue leaves text bare, unless it could be taken for another kind of value or for several fields.
func spellValue(v record.Value) string {
	text, _ := v.Text()
	_, notJSON := record.ValueFromJSON([]byte(text))
	if text == "" || notJSON == nil || strings.ContainsFunc(text, func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) }) {
		return v.String()
	}
	return text
}

// Sum adds up the reports of lanes, or of nodes. The zero Sum is empty.
type Sum struct{ rows, tables map[uint64]*wire.UsageRow }

// Add keeps the report's rows, and changes them.
func (s *Sum) Add(report *wire.Usage) {
	if s.rows == nil {
		s.rows, s.tables = map[uint64]*wire.UsageRow{}, map[uint64]*wire.UsageRow{}
	}
	addRows(s.rows, report.GetRows())
	addRows(s.tables, report.GetTables())
}

func addRows(sums map[uint64]*wire.UsageRow, rows []*wire.UsageRow) {
	for _, row := range rows {
		if sum := sums[row.Digest]; sum != nil {
			most := majority{row.Account, row.Lead}
			most.vote(sum.Account, sum.Lead)
			row.Account, row.Lead = most.leader, most.lead
			row.Time += sum.Time
			row.CallsPerSecond += sum.CallsPerSecond
		}
		sums[row.Digest] = row
	}
}

// Largest returns the n largest rows, in order. So that a busy table does not hide the others,
// it goes on with those that are among the n/4 largest of their own tables, up to 4n rows in all.
func (s *Sum) Largest(n int) *wire.Usage {
	largest, ofTable := &wire.Usage{Tables: slices.Collect(maps.Values(s.tables))}, map[api.TableID]int{}
	for _, row := range slices.SortedFunc(maps.Values(s.rows), LargestFirst) {
		if kept := len(largest.Rows); kept < n || kept < 4*n && ofTable[row.Table] < n/4 {
			largest.Rows = append(largest.Rows, row)
			ofTable[row.Table]++
		}
	}
	return largest
}

// LargestFirst orders rows by their time.
func LargestFirst(a, b *wire.UsageRow) int {
	return cmp.Or(cmp.Compare(b.Time, a.Time), cmp.Compare(a.Digest, b.Digest))
}
