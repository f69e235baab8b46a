package bulk

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// slowLink is shared evenly by the pages under way. Each segment has three.
type slowLink struct {
	Cluster
	perPage  time.Duration
	underWay atomic.Int64
}

func (l *slowLink) Scan(ctx context.Context, req *api.ScanRequest) (*api.ScanReply, error) {
	deadline, given := ctx.Deadline()
	if !given {
		deadline = time.Now().Add(5 * time.Second)
	}
	l.underWay.Add(1)
	defer l.underWay.Add(-1)
	const step = 20 * time.Millisecond
	for left := l.perPage; left > 0; left -= step / time.Duration(l.underWay.Load()) {
		if time.Sleep(step); time.Now().After(deadline) {
			return nil, api.Errorf(api.Error_UNAVAILABLE, "no answer in time")
		}
	}
	if len(req.Cursor) == 2 {
		return &api.ScanReply{}, nil
	}
	return &api.ScanReply{Cursor: append([]byte{0}, req.Cursor...)}, nil
}

func TestAnExportTakesLittleLongerThanItsLinkNeeds(t *testing.T) {
	for _, perPage := range []time.Duration{100 * time.Millisecond, 800 * time.Millisecond, 4 * time.Second, 16 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			began, needed := time.Now(), 3*16*perPage
			err := Export(t.Context(), &slowLink{perPage: perPage}, "t", 16, io.Discard, func(int64) {})
			if took := time.Since(began); err != nil || took > needed*5/4 {
				t.Errorf("what needs %v took %v: %v", needed, took, err)
			}
		})
	}
}
