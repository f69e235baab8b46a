package base

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

// A try that followed another of the same write would find no result yet, and take effect a second time.
func TestStampedTriesKnowEachOther(t *testing.T) {
	try := func(second int64, invocation byte) *write {
		id := schema.StampRequestID(time.Unix(second, 0), [16]byte{15: invocation})
		req := &api.WriteRequest{RequestId: id.Bytes(), Stamped: true}
		return &write{call: call{request: appendRequest(nil, &api.Table{}, req, []byte("key"))}}
	}
	if !try(1, 1).isAnotherTryOf(try(2, 1)) {
		t.Error("tries with different stamps pass for different writes")
	}
	if try(1, 1).isAnotherTryOf(try(1, 2)) || try(1, 1).isAnotherTryOf(&write{}) {
		t.Error("different writes pass for tries of one")
	}
}
