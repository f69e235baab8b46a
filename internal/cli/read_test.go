package cli

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/record"
)

func TestACommandFillsItsPageFromThoseThatStopEarly(t *testing.T) {
	pages := map[string]client.Page{
		"":  {Cursor: "a", StoppedEarly: true, Lag: time.Second, LagKnown: true},
		"a": {Cursor: "b", StoppedEarly: true, Rows: make([]client.Row, 2), LagKnown: true},
		"b": {Cursor: "c", Rows: make([]client.Row, 3), LagKnown: true},
	}
	var limits []int
	read := func(_ context.Context, s client.Scan) (client.Page, error) {
		limits = append(limits, s.Limit)
		return pages[s.Cursor], nil
	}
	page, err := pageScan{Scan: client.Scan{Limit: 5}, read: read}.page(t.Context())
	if err != nil || len(page.Rows) != 5 || page.Cursor != "c" || page.Lag != time.Second || !slices.Equal(limits, []int{5, 5, 3}) {
		t.Errorf("got %+v, %v, by limits %v", page, err, limits)
	}
}

func TestTheScanOfAnIndexJoinsOnlyPagesThatHaveEachRecordOnce(t *testing.T) {
	// The index has the records a and b. Each word is what one walk finds, and the last is repeated.
	for walks, want := range map[string]int{"ab": 2, "a aab ba ab": 2, "a": 0, "aa": 0, "aab": 0} {
		left := strings.Fields(walks)
		scan := pageScan{key: func() []string { return []string{"id"} }}
		scan.count = func(context.Context, client.Scan) (uint64, error) { return 2, nil }
		scan.read = func(_ context.Context, s client.Scan) (page client.Page, _ error) {
			if s.Cursor == "" {
				return client.Page{Cursor: "on", StoppedEarly: true}, nil
			}
			for _, id := range left[0] {
				page.Rows = append(page.Rows, client.Row{Record: record.Doc(nil).With("id", record.Text(string(id)))})
			}
			left = left[min(1, len(left)-1):]
			return page, nil
		}
		if got, err := scan.page(t.Context()); err != nil || len(got.Rows) != want || got.StoppedEarly != (want == 0) {
			t.Errorf("after the walks %q, got %+v, %v", walks, got, err)
		}
	}
}
