package dynamo

import (
	"context"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

// folding finds its one item under every spelling, as an index that ignores case does.
type folding struct{ *fake }

func (f folding) Query(context.Context, *api.QueryRequest) (*api.QueryReply, error) {
	return &api.QueryReply{Records: [][]byte{f.item}}, nil
}

func TestASelectOfTwoSpellingsOfOneValueReturnsItsRowOnce(t *testing.T) {
	backend := folding{newFake(t)}
	backend.table.Indexes[0].Definition.CaseInsensitive = true
	const request = `{"Statement": "SELECT * FROM orders.global WHERE tag IN ['t', 'T']"}`
	w := httptest.NewRecorder()
	Serve(t.Context(), backend, nil, w, newCall(t.Context(), "ExecuteStatement"), []byte(request), func() {})
	reply := w.Body.String()
	if strings.Count(reply, `"pk"`) != 1 {
		t.Errorf("got %s", reply)
	}
}

// Its values would be read in turn without looking back, so a row that moves between them could be missed.
func TestASelectCannotReadAnIndexOverAList(t *testing.T) {
	backend := newFake(t)
	backend.table.Indexes[0].Definition.Each = "tag"
	const request = `{"Statement": "SELECT * FROM orders.global WHERE tag IN ['t', 'u']"}`
	w := httptest.NewRecorder()
	Serve(t.Context(), backend, nil, w, newCall(t.Context(), "ExecuteStatement"), []byte(request), func() {})
	if reply := w.Body.String(); !strings.Contains(reply, "does not have the specified index") {
		t.Errorf("got %s", reply)
	}
}
