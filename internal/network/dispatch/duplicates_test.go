package dispatch

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/record"
)

// Two shards of a spread value may each have a row of a record that has left the value and come back.
func TestARecordThatAReadingHasTwiceIsOneHolderOfItsValue(t *testing.T) {
	x := schema.NewIndex(&api.Table{Key: []string{"id"}}, &api.IndexDefinition{Partition: []string{"v"}, Sort: []string{"at"}})
	var rows []scanRow
	for at, id := range []string{"a", "b", "c", "b", "a"} {
		entries, _ := x.Entries(record.Doc{}.With("v", record.Int(1)).With("at", record.Int(int64(at))), []byte(id))
		rows = append(rows, scanRow{key: entries[0].Key})
	}
	if values := (&search{scan: &scan{order: x}}).group(rows); len(values) != 1 || len(values[0].rows) != 3 {
		t.Errorf("the value has the rows %q", values[0].rows)
	}
}
