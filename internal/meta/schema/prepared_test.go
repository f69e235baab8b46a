package schema

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

// After a restore, two definitions may have the same id and version.
func TestOnlyEqualDefinitionsAreShared(t *testing.T) {
	table := &api.Table{Id: 1, Version: 2, Key: []string{"id"}, Ranges: []*api.Range{{Shard: 3}}}
	other := table.CloneVT()
	other.Ranges[0].Shard++
	first := Prepare(table)
	if Prepare(table.CloneVT()) != first {
		t.Error("an equal definition was prepared again")
	}
	if Prepare(other).Table != other {
		t.Error("another definition was taken for the first")
	}
}
