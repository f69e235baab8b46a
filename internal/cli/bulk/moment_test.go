package bulk

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/record"
)

// handingOver has two pages of one record each. An address passes from the first to the second just after that has been read.
type handingOver struct{ Cluster }

func (handingOver) Scan(_ context.Context, req *api.ScanRequest) (*api.ScanReply, error) {
	user := record.Doc(nil).With("id", record.Int(int64(len(req.Cursor)))).With("email", record.Text("ada@example.com"))
	return &api.ScanReply{Records: [][]byte{user}, Cursor: make([]byte, 1-len(req.Cursor))}, nil
}

func TestAnExportIsOfOneInstant(t *testing.T) {
	var out strings.Builder
	if err := Export(t.Context(), handingOver{}, "users", 1, &out, func(int64) {}); err != nil {
		t.Fatal(err)
	}
	var broken error
	if strings.Count(out.String(), "ada@example.com") > 1 {
		broken = errors.New("two lines have one unique value")
	}
	xfail.Known(t, "an export joins pages of several instants", broken)
}
