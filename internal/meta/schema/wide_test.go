package schema

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

func withFillers(d record.Doc, n int) record.Doc {
	for i := range n {
		d = d.With(fmt.Sprintf("f%04x", i), record.Int(1))
	}
	return d
}

// A write makes up to 64 entries in one go, and its lane serves nobody else meanwhile.
func TestAnEntryOfARecordOfManyFieldsCostsNoMoreInAnIndexOfManyFields(t *testing.T) {
	fillers := withFillers(nil, 30_000)
	for prefix, wide := range map[string]record.Doc{"": fillers, "in.": record.Doc{}.With("in", record.Map(fillers))} {
		wide = wide.With("id", record.Int(1)).With("at", record.Int(1))
		cost := func(included int) time.Duration {
			def := &api.IndexDefinition{Partition: []string{"at"}}
			for i := range included {
				def.Include = append(def.Include, fmt.Sprintf("%sg%04x", prefix, i))
			}
			x, least := NewIndex(&api.Table{Key: []string{"id"}}, def), time.Hour
			for range 30 {
				began := time.Now()
				_, _, _ = x.Entry(wide, nil)
				least = min(least, time.Since(began))
			}
			return least
		}
		// Whatever else the machine does can only add to a time, so one good try decides.
		for try := 1; cost(maxIncludedFields) > 3*cost(8); try++ {
			if try == 5 {
				t.Fatalf("under %q an entry of many fields takes %v, and one of few %v", prefix, cost(maxIncludedFields), cost(8))
			}
		}
	}
}

func TestFieldsThatAnIndexDoesNotUseChangeNoEntry(t *testing.T) {
	for _, def := range []*api.IndexDefinition{
		{Partition: []string{"a"}, Include: []string{"c"}},
		{Partition: []string{"a.b"}, Include: []string{"c", "a.d.e"}},
		{Partition: []string{"a.b"}, Unique: true, CheckOnRead: true},
	} {
		x := NewIndex(&api.Table{Key: []string{"id"}}, def)
		for _, text := range []string{
			`{"id":1,"a":2,"c":3}`, `{"id":1,"a":{"b":2,"x":1,"d":{"e":4,"y":5}}}`, `{"id":1,"a.b":2,"a.d":{"e":[]}}`,
			`{"id":1,"a":{"b":1},"a.b":2}`, `{"id":1,"a":[{"b":1}]}`, `{"id":1,"a":{}}`, `{"id":1,"a":{"b":null}}`,
		} {
			want, had, wantErr := x.Entry(doc(text), []byte("k"))
			got, has, err := x.Entry(withFillers(doc(text), 1000), []byte("k"))
			if !reflect.DeepEqual(got, want) || has != had || !reflect.DeepEqual(err, wantErr) {
				t.Errorf("%v of %s: got %v (%v), want %v (%v)", def, text, got, err, want, wantErr)
			}
		}
	}
}
