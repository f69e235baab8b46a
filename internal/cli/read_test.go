package cli

import (
	"context"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/client"
)

func TestACommandFillsItsPageFromThoseThatStopEarly(t *testing.T) {
	pages := map[string]client.Page{
		"":  {Cursor: "a", StoppedEarly: true, LagKnown: true},
		"a": {Cursor: "b", StoppedEarly: true, Rows: make([]client.Row, 2), LagKnown: true},
		"b": {Cursor: "c", Rows: make([]client.Row, 3), LagKnown: true},
	}
	var limits []int
	read := func(_ context.Context, s client.Scan) (client.Page, error) {
		limits = append(limits, s.Limit)
		return pages[s.Cursor], nil
	}
	page, err := fillPage(t.Context(), read, client.Scan{Limit: 5}, pages[""])
	if err != nil || len(page.Rows) != 5 || page.Cursor != "c" || !slices.Equal(limits, []int{5, 3}) {
		t.Errorf("got %+v, %v, by limits %v", page, err, limits)
	}
}
