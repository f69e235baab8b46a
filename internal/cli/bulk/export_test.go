package bulk

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/record"
)

// segmented has n+1 pages of one record in its segment n. It refuses to read one segment.
type segmented struct {
	Cluster
	refused uint32
}

func (c segmented) Scan(_ context.Context, req *api.ScanRequest) (*api.ScanReply, error) {
	if req.Segment == c.refused {
		return nil, client.ErrForbidden
	}
	id := int64(req.Segment)*1000 + int64(len(req.Cursor))
	page := &api.ScanReply{Records: [][]byte{record.Doc{}.With("id", record.Int(id))}}
	if len(req.Cursor) < int(req.Segment) {
		page.Cursor = make([]byte, len(req.Cursor)+1)
	}
	return page, nil
}

func TestAnExportOfManySegmentsIsWholeAndAlwaysAlike(t *testing.T) {
	const segments = 2*maxReaders + 3
	var exports [2]strings.Builder
	for i := range exports {
		if err := Export(t.Context(), segmented{refused: segments}, "t", segments, &exports[i], func(int64) {}); err != nil {
			t.Fatal(err)
		}
	}
	lines := map[string]bool{}
	for line := range strings.Lines(exports[0].String()) {
		if lines[line] {
			t.Errorf("%s comes twice", line)
		}
		lines[line] = true
	}
	if len(lines) != segments*(segments+1)/2 || exports[0].String() != exports[1].String() {
		t.Errorf("the first export has %d records, or the second differs from it", len(lines))
	}
	if err := Export(t.Context(), segmented{refused: 20}, "t", segments, io.Discard, func(int64) {}); !errors.Is(err, client.ErrForbidden) {
		t.Errorf("without one segment the export ended with %v", err)
	}
}

func TestNoSegmentOfAnExportIsNarrowerThanAShard(t *testing.T) {
	even := &api.Table{}
	for i := range uint32(270) {
		even.Ranges = append(even.Ranges, &api.Range{Start: schema.Segment(i, 270).First})
	}
	split, whole := &api.Table{Ranges: []*api.Range{{}, {Start: 1 << 62}, {Start: 1 << 63}}}, &api.Table{Ranges: []*api.Range{{}}}
	if got := [...]int{Segments(even), Segments(split), Segments(whole)}; got != [...]int{270, 2, 1} {
		t.Errorf("the tables have %v segments", got)
	}
}
