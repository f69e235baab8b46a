package schema

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// pageOfOrders answers a query as a shard would, over the open orders that have some ids. Each id is a row's version.
func pageOfOrders(t *testing.T, q *api.QueryRequest, ids ...int) *api.QueryReply {
	q.Match = doc(`{"merchant":1}`)
	p, err := openOrders.Plan(q)
	if err != nil {
		t.Fatal(err)
	}
	if slices.Sort(ids); p.Descending {
		slices.Reverse(ids)
	}
	page := &api.QueryReply{}
	var last, end []byte
	for _, id := range ids {
		e, _, _ := openOrders.Entry(doc(fmt.Sprintf(`{"merchant":1,"status":"open","at":%d}`, id)), []byte("k"))
		switch {
		case bytes.Compare(e.Key, p.Lo) < 0 || bytes.Compare(e.Key, p.Hi) >= 0:
		case len(page.Versions) == p.Limit:
			end = last
		default:
			page.Versions, last = append(page.Versions, api.LSN(id)), e.Key
		}
	}
	p.Finish(page, end, Stamp{})
	return page
}

func TestCursorsGoBothWays(t *testing.T) {
	for descending, want := range map[bool]string{
		false: "[1 2]> <[3 4]> <[5] <[3 4]> [1 2]> <[3 4]> [1 2]> ",
		true:  "[5 4]> <[3 2]> <[1] <[3 2]> [5 4]> <[3 2]> [5 4]> ",
	} {
		got, cursor := "", ""
		for _, turn := range ">><<><." {
			q := &api.QueryRequest{Descending: descending, Limit: 2, Cursor: cursor}
			page := pageOfOrders(t, q, 1, 2, 3, 4, 5)
			back, on := "<"[:min(len(page.PreviousCursor), 1)], ">"[:min(len(page.Cursor), 1)]
			got += fmt.Sprintf("%s%v%s ", back, page.Versions, on)
			if cursor = page.Cursor; turn == '<' {
				cursor = page.PreviousCursor
			}
		}
		if got != want {
			t.Errorf("the pages are %s, want %s", got, want)
		}
	}
}

func TestAPageWhoseRowsHaveGoneStillLeadsBack(t *testing.T) {
	first := pageOfOrders(t, &api.QueryRequest{Limit: 2}, 1, 2, 3)
	empty := pageOfOrders(t, &api.QueryRequest{Cursor: first.Cursor}, 1, 2)
	back := &api.QueryRequest{Index: "open", Cursor: empty.PreviousCursor}
	if page := pageOfOrders(t, back, 1, 2); !page.EqualVT(first) {
		t.Errorf("the page before is %v, want %v", page, first)
	}

	back.Count = true
	_, err := openOrders.Plan(back)
	wantInvalid(t, err, "cannot go back")
}

func TestACursorFromBeforeFormat7StillGoesOn(t *testing.T) {
	q := &api.QueryRequest{Match: doc(`{"merchant":1}`)}
	e, _, _ := openOrders.Entry(doc(`{"merchant":1,"status":"open","at":1}`), []byte("k"))
	p, _ := openOrders.Plan(q)
	p.Format = version.Format7
	later := p.Cursor(e.Key)
	p.Format = version.Format6
	if q.Cursor = p.Cursor(e.Key); q.Cursor == later {
		t.Error("a node of format 6 could not read this cursor")
	}
	if got := pageOfOrders(t, q, 1, 2).Versions; !slices.Equal(got, []api.LSN{2}) {
		t.Errorf("the page has %v", got)
	}
}
