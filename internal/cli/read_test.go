package cli

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/client"
)

func TestACommandFillsItsPageFromThoseThatStopEarly(t *testing.T) {
	pages := map[string]client.Page{
		"":  {Cursor: "a", StoppedEarly: true, Lag: time.Second, LagKnown: true},
		"a": {Cursor: "b", StoppedEarly: true, Rows: make([]client.Row, 2), LagKnown: true},
		"b": {Cursor: "c", Rows: make([]client.Row, 3), LagKnown: true},
	}
	var limits []int
	read := func(cursor string, limit int) (client.Page, error) {
		limits = append(limits, limit)
		return pages[cursor], nil
	}
	if page, err := fillPage(true, "a", 5, read); err != nil || page.Cursor != "b" || !page.StoppedEarly {
		t.Errorf("the pages of an index were joined: %+v, %v", page, err)
	}
	limits = nil
	page, err := fillPage(false, "", 5, read)
	if err != nil || len(page.Rows) != 5 || page.Cursor != "c" || page.Lag != time.Second || !slices.Equal(limits, []int{5, 5, 3}) {
		t.Errorf("got %+v, %v, by limits %v", page, err, limits)
	}
}
