package cli

import (
	"context"
	"testing"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/record"
)

func TestAFullPageIsNotJoinedOnceItsRowsWereSeenToMove(t *testing.T) {
	walks := 0
	read := func(_ context.Context, s client.Scan) (client.Page, error) {
		if s.Cursor == "" {
			walks++
			return client.Page{Cursor: "early", StoppedEarly: true}, nil
		}
		id := []string{"moving", "next"}[min(walks-1, 1)]
		return client.Page{Cursor: "full", Rows: []client.Row{{Record: record.Doc{}.With("id", record.Text(id))}}}, nil
	}
	page, err := pageScan{Scan: client.Scan{Limit: 1}, read: read, key: func() []string { return []string{"id"} }}.page(t.Context())
	if err != nil || page.Cursor != "early" {
		t.Errorf("got %v and %v", page, err)
	}
}
