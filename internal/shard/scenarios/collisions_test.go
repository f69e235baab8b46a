package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

// These keys have one hash. Their removals have one fingerprint if the versions differ by twinVersions.
const (
	original, twin = "ann@example.com", `kvkhazmH.[DuQ_y`
	twinVersions   = 0xf6a203e51237d16e
)

func removal(number int, id string, version api.LSN) *api.WriteRequest {
	return &api.WriteRequest{Op: api.WriteRequest_UPDATE, Key: keyOf(id), Remove: []string{"x"}, IfVersion: &version,
		RequestId: schema.NewRequestID(time.UnixMilli(1), uint64(number)).Bytes()}
}

func TestAWriteThatCollidesWithAnotherIsNotTakenForItsRetry(t *testing.T) {
	s := begin(t)
	for number, returns := range []bool{false, true} {
		version := s.put(original, `"x":1`).version()
		first, second := removal(number, original, version), removal(number, twin, version^twinVersions)
		s.expect(s.hash(original) == s.hash(twin) && schema.Fingerprint(first) == schema.Fingerprint(second), "they do not collide")
		first.ReturnRecord, second.ReturnRecord = returns, returns
		s.write(original, first).succeeds()
		s.put(twin, `"x":1`).succeeds()
		s.write(twin, second).gets(api.Error_INVALID)
	}
}

func TestATransactionOfTwoKeysWithOneHashIsRefused(t *testing.T) {
	s := begin(t)
	s.transact(original, 1, addOne(original), addOne(twin)).gets(api.Error_INVALID)
	s.get(original).counts(0)
}
