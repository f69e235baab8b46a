package schema

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/record"
	"github.com/ledgerline/ledgerline/record/decimal"
)

// maxSummedFields bounds the sums that an index keeps, and those of a query.
const maxSummedFields = 8

// Tally is the number of some rows, and the exact sums of some of their fields. The zero Tally is that of no rows.
// Copies share their sums, so only one may be added to.
type Tally struct {
	Count int64
	sums  []*decimal.Sum
}

// ParseTally makes a Tally of the results of its Sums.
func ParseTally(count uint64, sums []string) (t Tally, err error) {
	t.Count, t.sums = int64(count), make([]*decimal.Sum, len(sums))
	for i, text := range sums {
		if t.sums[i], err = decimal.ParseSum(text); err != nil {
			return Tally{}, err
		}
	}
	return t, nil
}

func (t *Tally) sum(i int) *decimal.Sum {
	for len(t.sums) <= i {
		t.sums = append(t.sums, &decimal.Sum{})
	}
	return t.sums[i]
}

// Add adds another tally of the same fields.
func (t *Tally) Add(other Tally) {
	t.Count += other.Count
	for i, sum := range other.sums {
		t.sum(i).Add(sum)
	}
}

// Sums spells the sums of a tally of so many fields.
func (t *Tally) Sums(fields int) (sums []string) {
	for i := range fields {
		sums = append(sums, t.sum(i).String())
	}
	return sums
}

// tally adds a row so many times. Whatever is not one number counts as 0, and two values at one path are an error too.
func (x *Index) tally(t *Tally, paths []string, row record.Doc, times int64) (ambiguous error) {
	t.Count += times
	for i, path := range paths {
		v, err := x.amount(row, path)
		n := v.Decimal()
		t.sum(i).AddNumber(&n, times)
		ambiguous = cmp.Or(ambiguous, err)
	}
	return ambiguous
}

func (x *Index) amount(row record.Doc, path string) (v record.Value, err error) {
	if isNested(path) && (!x.def.PlainNames || !slices.Contains(x.names, path)) {
		v, err = valueAt(row, path)
	} else {
		v, _ = row.Get(path)
	}
	if v.Kind() != record.KindNumber {
		return zero, err
	}
	return v, nil
}

var zero, noEntry = record.Int(0), record.Null()

// Amounts returns what an entry with some fields adds to a kept tally: a list of numbers, or null if there is no entry.
func (x *Index) Amounts(fields record.Doc) record.Value {
	if len(fields) == 0 {
		return noEntry
	}
	amounts := make([]record.Value, 0, maxSummedFields)
	for _, path := range x.def.Totals.Sum {
		v, _ := x.amount(fields, path) // A record with two values there has no entry.
		amounts = append(amounts, v)
	}
	return record.List(amounts...)
}

// TakeOut takes a result of Amounts out of a kept tally.
func (t *Tally) TakeOut(amounts record.Value) {
	if amounts.Kind() != record.KindList {
		return
	}
	t.Count--
	i := 0
	for v := range amounts.Items() {
		n := v.Decimal()
		t.sum(i).AddNumber(&n, -1)
		i++
	}
}

// KeepsTotals reports whether the index has a Tally for each value.
func (x *Index) KeepsTotals() bool { return x.def.Totals != nil }

// KeptSums returns how many sums that has.
func (x *Index) KeptSums() int { return len(x.def.Totals.GetSum()) }

// Tally adds an entry's fields to a kept tally. With -1 times it takes them out.
func (x *Index) Tally(t *Tally, fields record.Doc, times int64) {
	_ = x.tally(t, x.def.Totals.GetSum(), fields, times) // A record with two values at such a path has no entry.
}

// Tally adds a row to a tally of the query's sums. With -1 times it takes it out.
func (p *Plan) Tally(t *Tally, row record.Doc, times int64) error {
	return p.index.tally(t, p.Sum, row, times)
}

// Kept reports whether the index's kept tally of the value has all that the query asks for.
func (p *Plan) Kept() bool {
	kept := p.index.def.Totals
	lacks := func(path string) bool { return !slices.Contains(kept.Sum, path) }
	return kept != nil && p.Total && !p.Whole && !p.Filtered() && !slices.ContainsFunc(p.Sum, lacks) &&
		bytes.Equal(p.Lo, p.Value) && bytes.Equal(p.Hi, keys.PrefixEnd(p.Value))
}

// FromKept returns the query's part of a kept tally.
func (p *Plan) FromKept(kept Tally) Tally {
	t := Tally{Count: kept.Count}
	for i, path := range p.Sum {
		t.sum(i).Add(kept.sum(slices.Index(p.index.def.Totals.Sum, path)))
	}
	return t
}

// SetTally puts a tally of the query's sums into its reply.
func (p *Plan) SetTally(reply *api.QueryReply, t Tally) {
	reply.Count, reply.Sums = uint64(t.Count), t.Sums(len(p.Sum))
}

// setSum follows setRows. A field that the entries lack is read from the records.
func (p *Plan) setSum(paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	if !p.count {
		return invalid("sum is a part of a count: ask for count too")
	}
	lacks := func(path string) bool { return !p.index.def.IncludeAll && !slices.Contains(p.index.names, path) }
	p.Sum, p.Whole = paths, p.Whole || slices.ContainsFunc(paths, lacks)
	return checkSummed("sum", paths)
}

func checkTotals(def *api.IndexDefinition) error {
	switch {
	case def.GetTotals() == nil:
		return nil
	case def.Unique || def.Local:
		return invalid("a unique or local index keeps no totals: a query can count and sum its rows without them")
	}
	return checkSummed("totals", def.Totals.Sum)
}

func checkSummed(what string, paths []string) (inList error) {
	if at := slices.IndexFunc(paths, listItem.MatchString); at >= 0 {
		inList = invalid("%s: field %.64q: a sum's path does not enter a list", what, paths[at])
	}
	return cmp.Or(checkFieldList(what, paths, 0, maxSummedFields), inList)
}
