package load

import (
	"context"
	"net/http"
	"time"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

// Follow reads the change feed, from a snapshot or its oldest change, until it catches up after finish is closed.
func (t *Table) Follow(ctx context.Context, finish <-chan struct{}, snapshot bool) {
	consumer, start, began := newID(), "oldest", history.Now()
	if snapshot {
		start = "snapshot"
	}
	requests := make([]object, pick(1, 1, 3))
	for i := range requests {
		requests[i] = object{"start": start, "segment": i, "segments": len(requests), "limit": 20}
	}
	for isLast := false; ; Rest(ctx, 200*time.Millisecond) {
		select {
		case <-finish:
			isLast = true
		default:
			if oneIn(100) {
				Rest(ctx, 30*time.Second) // Its cursor then dates from several splits ago.
			}
		}
		sent, page := history.Now(), &history.Page{Consumer: consumer, Snapshot: snapshot, CaughtUp: true}
		for i, request := range requests {
			var reply struct {
				Changes    []history.Change
				Cursor     string
				More       bool
				InSnapshot bool `json:"in_snapshot"`
			}
			if err := t.ask(ctx, http.MethodPost, "/changes", request, &reply); isPassing(err) {
				t.Log.Breachf("heals", "the feed of %s never caught up: %v", t.Name, err)
				return
			} else if hasCode(err, "cursor_expired") && t.Log.Losses().Touch(began, history.Now()) {
				t.Follow(ctx, finish, true)
				return
			} else if err != nil {
				t.Log.Breachf("errors", "the feed of %s, for %s at %v: %v", t.Name, consumer, request, err)
				return
			}
			page.Changes = append(page.Changes, reply.Changes...)
			page.CaughtUp = page.CaughtUp && len(reply.Changes) == 0 && !reply.More
			requests[i] = object{"cursor": reply.Cursor, "limit": pick(7, 100, 1000), "wait_ms": pick(0, 100)}
			if reply.InSnapshot && !isLast {
				requests[i]["limit"] = 10 // A slow snapshot meets more splits.
			}
		}
		t.Log.Add(history.Call{Sent: sent, Table: t.Name, Page: page})
		if isLast && page.CaughtUp {
			return
		}
	}
}
