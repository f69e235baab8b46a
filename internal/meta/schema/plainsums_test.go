package schema

import (
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

func TestASumOfAFieldThatAPlainIndexLacksFollowsItsPath(t *testing.T) {
	x := NewIndex(&api.Table{Key: []string{"id"}}, &api.IndexDefinition{Partition: []string{"shop"}, Include: []string{"own.x"}, PlainNames: true})
	p, err := x.Plan(&api.QueryRequest{Match: record.Doc{}.With("shop", record.Int(1)), Count: true, Sum: []string{"n.x", "own.x"}})
	if err != nil {
		t.Fatal(err)
	}
	row, _ := record.FromJSON([]byte(`{"id":1,"shop":1,"n":{"x":30},"own.x":7,"own":{"x":100}}`))
	var sums Tally
	if err := p.Tally(&sums, row, 1); err != nil || !slices.Equal(sums.Sums(2), []string{"30", "7"}) {
		t.Errorf("the sums are %v: %v", sums.Sums(2), err)
	}
}
