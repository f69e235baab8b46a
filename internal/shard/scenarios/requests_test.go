package scenarios

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

const (
	retention = 2 * time.Second
	// expiry is long enough for any result to go.
	expiry = 3 * retention
)

func shortRetention(s *scenario) { s.baseOptions.Retention = retention }

func under(id []byte, w *api.WriteRequest, retry bool) *api.WriteRequest {
	w.RequestId, w.Retry = id, retry
	return w
}

// timestamped draws an id by a clock that is off by skew.
func (s *scenario) timestamped(skew time.Duration) []byte {
	return schema.TimestampedID(uint64(s.Wall().Add(skew).UnixMicro()), 0)
}

func TestADifferentWriteUnderAUsedIDIsRefused(t *testing.T) {
	s := begin(t)
	hold := s.Hold(commits(s.home("ann")))
	first := s.write("ann", try(putOf("ann", `"n":1,"m":{"a":1,"b":2}`), false))
	meanwhile := s.write("ann", try(putOf("ann", `"n":2`), false))
	hold.Release()
	meanwhile.gets(api.Error_INVALID)
	s.write("ann", try(&api.WriteRequest{Op: api.WriteRequest_DELETE, Key: putOf("ann", "").Fields}, false)).gets(api.Error_INVALID)
	respelled := s.write("ann", try(putOf("ann", `"m":{"b":2,"a":1},"n":1.0`), true))
	s.expect(respelled.version() == first.version(), "another spelling was taken for another write")
}

func TestARetryThatIsRefusedForItsIDBindsItsFirstTryForGood(t *testing.T) {
	s := begin(t, shortRetention)
	s.write("ann", try(putOf("ann", `"n":1`), false)).succeeds()
	retry := s.write("ann", try(putOf("ann", `"n":2`), true)).gets(api.Error_INVALID)
	s.expect(retry.reply.Error.Logged, "the refusal is not final")
	s.Run(expiry)
	s.write("ann", try(putOf("ann", `"n":2`), false)).gets(api.Error_INVALID)
}

func TestNoTryTakesEffectAfterARetryWasAnswered(t *testing.T) {
	for name, answered := range map[string][]bool{"the retry wrote": {true}, "the first try wrote": {false, true}} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, shortRetention)
			var version api.LSN
			for _, retry := range answered {
				version = s.write("ann", try(putOf("ann", `"n":1`), retry)).version()
			}
			s.delete("ann").succeeds()
			s.home("ann").FailOver()
			s.Run(expiry)
			s.expect(s.home("ann").Stored('i') == 0, "results are left")
			for _, retry := range []bool{false, true} {
				s.expect(s.write("ann", try(putOf("ann", `"n":1`), retry)).version() == version, "a late try wrote again")
			}
			s.get("ann").gets(api.Error_NOT_FOUND)
		})
	}
}

func TestARetryAfterItsResultHasExpiredDoesNotWriteAgain(t *testing.T) {
	s := begin(t, shortRetention)
	id := s.timestamped(0)
	s.write("ann", under(hex.AppendEncode(nil, id), putOf("ann", `"n":1`), false)).succeeds()
	s.expect(s.home("ann").Stored('t') == 0, "a write that was not retried left a tombstone")
	s.Run(expiry)
	late := s.write("ann", under(id, putOf("ann", `"n":1`), true)).gets(api.Error_INVALID)
	s.expect(!late.reply.Error.Logged, "the refusal denies the first try")
	s.write("ann", under(s.timestamped(0), putOf("ann", `"n":2`), true)).succeeds()
}

func TestAWrongClockCostsOthersNoRetryAndItselfNoWrite(t *testing.T) {
	s := begin(t, shortRetention)
	ahead := s.timestamped(2 * expiry)
	version := s.write("ann", under(ahead, putOf("ann", `"n":1`), false)).version()
	s.write("ann", under(s.timestamped(0), putOf("ann", `"n":2`), false)).succeeds()
	s.Run(expiry)
	s.write("ann", under(s.timestamped(0), putOf("ann", `"n":3`), true)).succeeds()
	s.write("ann", under(s.timestamped(-expiry), putOf("ann", `"n":4`), false)).succeeds()
	s.expect(s.write("ann", under(ahead, putOf("ann", `"n":1`), true)).version() == version, "the retry wrote again")
}

func TestTombstonesOfTimestampedIDsAreBoundedAndTheirTriesStayRefused(t *testing.T) {
	s := begin(t, shortRetention, func(s *scenario) { s.baseOptions.MaxTombstones = 2 })
	oldest := s.timestamped(0)
	for range 12 {
		s.write("ann", under(s.timestamped(0), putOf("ann", `"n":1`), true)).succeeds()
		s.Run(expiry)
	}
	s.expect(s.home("ann").Stored('t') <= 4, "tombstones pile up")
	s.write("ann", under(oldest, putOf("ann", `"n":1`), false)).gets(api.Error_INVALID)
}
