package schema

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/contain"
	"github.com/ledgerline/ledgerline/record"
)

// Shards run these on their lanes. No input is known to panic them, so a missing schema stands in for the bug.
func TestABugInReadingARequestIsAnError(t *testing.T) {
	defer contain.On.Store(contain.On.Swap(true))
	var missing *Index
	doc := record.Doc{}.With("id", record.Int(1))
	_, written := WriteKey(nil, &api.WriteRequest{Op: api.WriteRequest_PUT, Fields: doc})
	_, read := ExactKey(nil, doc)
	_, planned := missing.Plan(&api.QueryRequest{Match: doc})
	_, matched := missing.Value(doc)
	_, _, indexed := missing.Entry(doc, nil)
	for i, err := range []error{written, read, planned, matched, indexed} {
		if err == nil {
			t.Errorf("call %d has no error", i)
		}
	}
}
