package extract

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

func TestATableIsSupersededOnlyByALaterOneOfItsName(t *testing.T) {
	table := &Table{Table: &api.Table{Id: 2, Name: "t"}}
	for other, want := range map[*api.Table]bool{{Id: 3, Name: "t"}: true, {Id: 1, Name: "t"}: false, {Id: 3, Name: "u"}: false} {
		byReplica := &reader{tables: []*Table{table, {Table: other}}}
		byView := &reader{tables: []*Table{table}, view: new(topology.View).Apply(&api.Delta{Version: 1, Tables: []*api.Table{other}})}
		if byReplica.isSuperseded(table) != want || byView.isSuperseded(table) != want {
			t.Errorf("beside %v: superseded by a replica %v, and by the view %v", other, byReplica.isSuperseded(table), byView.isSuperseded(table))
		}
	}
}
