package dynamo

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/record"
)

// onePartitionServes stands for a table whose other shards are down.
type onePartitionServes struct{ *fake }

func (onePartitionServes) Format() uint32 { return version.Format7 }

func (o onePartitionServes) Transact(ctx context.Context, req *api.TransactRequest) (*api.TransactReply, error) {
	for _, w := range req.Writes {
		if partition, _ := record.Doc(w.Key).Get("pk"); partition.String() != `"a"` {
			return nil, api.Errorf(api.Error_UNAVAILABLE, "the shard of %v is down", partition)
		}
	}
	return o.fake.Transact(ctx, req)
}

func TestATransactionWithATokenNeedsOnlyTheShardsOfItsItems(t *testing.T) {
	call := func(body string) error {
		r, w := httptest.NewRequest(http.MethodPost, "/", nil), httptest.NewRecorder()
		r.Header.Set(targetHeader, targetPrefix+"TransactWriteItems")
		if Serve(r.Context(), onePartitionServes{newFake(t)}, nil, w, r, []byte(body), func() {}); w.Code != http.StatusOK {
			return errors.New(w.Body.String())
		}
		return nil
	}
	body := transactionOf("Delete", "1")
	if err := call(body); err != nil {
		t.Fatal(err)
	}
	err := call(strings.Replace(body, "{", `{"ClientRequestToken":"order-1",`, 1))
	if err != nil && !strings.Contains(err.Error(), "is down") {
		t.Fatal(err)
	}
	xfail.Known(t, "a transaction fails while its token's shard is down", err)
}
