package schema

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/record"
)

type modelRow struct {
	merchant, at int
	name         string
	id           int
	entryKey     []byte
}

func (r modelRow) sortFields(count int) record.Doc {
	return doc([]string{fmt.Sprintf(`{"at":%d}`, r.at), fmt.Sprintf(`{"name":%q,"at":%d}`, r.name, r.at)}[count-1])
}

func (r modelRow) compare(o modelRow, count int) int {
	return cmp.Or([]int{cmp.Compare(r.at, o.at), cmp.Compare(r.name, o.name), cmp.Compare(r.id, o.id)}[:count]...)
}

func TestPagesNeitherSkipNorRepeat(t *testing.T) {
	x := NewIndex(orders, &api.IndexDefinition{Partition: []string{"merchant"}, Sort: []string{"at", "name"}})
	anyRow := rapid.Custom(func(t *rapid.T) modelRow {
		return modelRow{
			merchant: rapid.IntRange(-1, 1).Draw(t, "merchant"), at: rapid.IntRange(-2, 2).Draw(t, "at"),
			name: rapid.StringMatching(`a{0,2}`).Draw(t, "name"), id: rapid.IntRange(-300, 300).Draw(t, "id"),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		rows := rapid.SliceOfNDistinct(anyRow, 60, 60, func(r modelRow) int { return r.id }).Draw(t, "rows")
		for i, r := range rows {
			d := r.sortFields(2).With("id", record.Int(int64(r.id))).With("merchant", record.Int(int64(r.merchant)))
			key, _ := Key(orders, d)
			e, _, _ := x.Entry(d, key)
			rows[i].entryKey = e.Key
		}
		q := &api.QueryRequest{Match: doc(`{"merchant":0}`), Descending: rapid.Bool().Draw(t, "descending"), Limit: 3}
		want := slices.DeleteFunc(slices.Clone(rows), func(r modelRow) bool { return r.merchant != 0 })
		for i, bound := range []**api.Bound{&q.Lower, &q.Upper} {
			if count := rapid.IntRange(0, 2).Draw(t, "fields"); count > 0 {
				edge, exclusive, outside := anyRow.Draw(t, "edge"), rapid.Bool().Draw(t, "exclusive"), 2*i-1
				*bound = &api.Bound{Fields: edge.sortFields(count), Exclusive: exclusive}
				want = slices.DeleteFunc(want, func(r modelRow) bool {
					return r.compare(edge, count) == outside || exclusive && r.compare(edge, count) == 0
				})
			}
		}
		slices.SortFunc(want, func(a, b modelRow) int { return a.compare(b, 3) })
		slices.SortFunc(rows, func(a, b modelRow) int { return bytes.Compare(a.entryKey, b.entryKey) })
		if q.Descending {
			slices.Reverse(want)
			slices.Reverse(rows)
		}
		if got := readPages(t, x, q, rows); !slices.EqualFunc(got, want, func(a, b modelRow) bool { return a.id == b.id }) {
			t.Fatalf("got %v\nwant %v", got, want)
		}
	})
}

func readPages(t *rapid.T, x *Index, q *api.QueryRequest, rows []modelRow) (all []modelRow) {
	for len(all) <= len(rows) {
		p, err := x.Plan(q)
		if err != nil {
			t.Fatal(err)
		}
		left := slices.DeleteFunc(slices.Clone(rows), func(r modelRow) bool {
			return bytes.Compare(r.entryKey, p.Lo) < 0 || bytes.Compare(r.entryKey, p.Hi) >= 0
		})
		if len(left) == 0 {
			break
		}
		all = append(all, left[:min(p.Limit, len(left))]...)
		q.Cursor = p.Cursor(all[len(all)-1].entryKey)
	}
	return all
}

func TestBadQueriesAreNamed(t *testing.T) {
	match := doc(`{"merchant":42}`)
	p, _ := openOrders.Plan(&api.QueryRequest{Match: match})
	e, _, _ := openOrders.Entry(order, []byte("k"))
	cursor := p.Cursor(e.Key)
	for mention, q := range map[string]*api.QueryRequest{
		`"merchant" is missing`:    nil,
		`"merchant": a map`:        {Match: doc(`{"merchant":{}}`)},
		`unexpected field "at"`:    {Match: doc(`{"merchant":1,"at":1}`)},
		`unexpected field "total"`: {Match: match, Lower: &api.Bound{Fields: doc(`{"total":1}`)}},
		`"at" is missing`:          {Match: match, Upper: &api.Bound{}},
		"cursor is damaged":        {Match: match, Cursor: cursor[:len(cursor)-1]},
		"another index, match":     {Match: doc(`{"merchant":43}`), Cursor: cursor},
		"or order":                 {Match: match, Cursor: cursor, Descending: true},
		"null has no order":        {Match: match, Filter: compare("total", api.Condition_LT, record.Null()).Conjuncts()},
		"malformed":                {Match: match, Filter: expr.Not(nil).Conjuncts()},
	} {
		_, err := openOrders.Plan(q)
		wantInvalid(t, err, mention)
	}
}

func compare(field string, op api.Condition_Op, v record.Value) *api.Condition {
	return expr.Compare(op, expr.At(expr.ParsePath(field)), expr.Value(v))
}

func TestFilter(t *testing.T) {
	for _, c := range []struct {
		field, value string
		holds        string // the ops that hold
	}{
		{"total", `19.9`, "[EQ LE GE]"}, {"total", `100`, "[NE LT LE]"}, {"total", `-100`, "[NE GT GE]"},
		{"total", `"19.90"`, "[NE]"}, {"items", `1`, "[NE]"}, {"absent", `1`, "[NE]"},
		{"absent", `null`, "[EQ]"}, {"total", `null`, "[NE]"},
	} {
		v, _ := record.ValueFromJSON([]byte(c.value))
		var holds []api.Condition_Op
		for op := range api.Condition_GE + 1 {
			p, err := openOrders.Plan(&api.QueryRequest{Match: doc(`{"merchant":42}`), Filter: compare(c.field, op, v).Conjuncts()})
			if err == nil && must(p.Accepts(order)) {
				holds = append(holds, op)
			}
		}
		if fmt.Sprint(holds) != c.holds {
			t.Errorf("%s against %s: got %v, want %s", c.field, c.value, holds, c.holds)
		}
	}
}

// FuzzQuery holds that no request, even with a forged cursor, reads beyond its value.
func FuzzQuery(f *testing.F) {
	seed, _ := (&api.QueryRequest{
		Match: doc(`{"merchant":42}`), Lower: &api.Bound{Fields: doc(`{"at":-1.5}`)}, Upper: &api.Bound{Fields: doc(`{"at":"z"}`)},
		Filter: compare("total", api.Condition_EQ, record.Int(1)).Conjuncts(), Cursor: "\x01\x42\x02",
	}).MarshalVT()
	f.Add(seed, true)
	f.Fuzz(func(t *testing.T, data []byte, forge bool) {
		q := &api.QueryRequest{}
		if q.UnmarshalVTUnsafe(data) != nil {
			return
		}
		if p, err := openOrders.Plan(&api.QueryRequest{Match: q.Match, Descending: q.Descending}); err == nil && forge {
			q.Cursor = cursorEncoding.EncodeToString(binary.BigEndian.AppendUint32([]byte(q.Cursor), p.checksum([]byte(q.Cursor))))
		}
		p, err := openOrders.Plan(q)
		if err != nil {
			return
		}
		p.Accepts(order)
		all, _ := openOrders.Plan(&api.QueryRequest{Match: q.Match})
		if ends := [][]byte{all.Lo, p.Lo, p.Hi, all.Hi}; !slices.IsSortedFunc(ends, bytes.Compare) {
			t.Fatalf("out of order: %x", ends)
		}
	})
}

// FuzzWrite holds that a checked write leads to well-formed records and entries.
func FuzzWrite(f *testing.F) {
	for _, w := range []*api.WriteRequest{
		{Fields: order},
		{Op: api.WriteRequest_UPDATE, Key: doc(`{"id":1}`), Fields: doc(`{"at":1.5,"email":"É"}`), Remove: []string{"note"}},
		{Op: api.WriteRequest_UPDATE, Key: doc(`{"id":1}`), Condition: compare("items[0]", api.Condition_NE, record.Null()), Actions: []*api.Action{
			{Op: api.Action_ADD, Path: expr.ParsePath("to.tags"), Operand: expr.Value(record.Set(record.Text("a")))},
			{Path: expr.ParsePath("items[7]"), Operand: expr.Call(api.Operand_MINUS, expr.At(expr.ParsePath("total")), expr.Value(record.Int(1)))},
		}},
	} {
		seed, _ := w.MarshalVT()
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		w := &api.WriteRequest{}
		if w.UnmarshalVTUnsafe(data) != nil {
			return
		}
		key, err := WriteKey(orders, w)
		if err != nil {
			return
		}
		var e expr.Evaluator
		e.Holds(w.Condition, order)
		Fingerprint(w)
		after, err := e.Update(order, w)
		if err != nil {
			return
		}
		_, _, _ = byEmail.Entry(after, key)
		entry, _, _ := openOrders.Entry(after, key)
		if err := cmp.Or(record.Check(after), record.Check(entry.Fields)); err != nil {
			t.Fatal(err)
		}
	})
}

func TestAScanPassesOverTheRestOfAnotherSegmentsValueAtOnce(t *testing.T) {
	x := NewIndex(orders, &api.IndexDefinition{Partition: []string{"merchant"}})
	key := func(merchant, id int) []byte {
		key, _ := x.KeyOf(doc(fmt.Sprintf(`{"merchant":%d,"id":%d}`, merchant, id)))
		return key
	}
	own := x.PartitionHash(key(2, 0))
	p, _ := x.ScanPlan(&api.ScanRequest{Span: &api.HashSpan{First: own, Last: own}})
	if at := p.AsScan(&api.QueryReply{}, nil, key(1, 0)).Cursor; bytes.Compare(at, key(1, 1e9)) < 0 || bytes.Compare(at, key(2, -1e9)) >= 0 {
		t.Errorf("in a foreign value it goes on from %x", at)
	}
	if at := p.AsScan(&api.QueryReply{}, nil, key(2, 0)).Cursor; !bytes.Equal(at, key(2, 0)) {
		t.Errorf("in its own value it goes on from %x", at)
	}
}
