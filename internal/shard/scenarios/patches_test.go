package scenarios

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

func TestARetryGetsTheVeryRecordOfItsUpdateWhateverWasWrittenSince(t *testing.T) {
	for _, size := range []int{0, 200, 3000} {
		t.Run(fmt.Sprint(size, " bytes"), func(t *testing.T) {
			s, rng := begin(t, shortRetention), rand.New(rand.NewPCG(1, 2))
			type sent struct {
				at    time.Time
				req   *api.WriteRequest
				reply *api.WriteReply
			}
			var (
				all  []sent
				want record.Doc
			)
			for n := range 400 {
				req := &api.WriteRequest{Op: api.WriteRequest_UPDATE, Key: keyOf("ann"), ReturnRecord: rng.IntN(3) > 0}
				switch draw := rng.IntN(50); {
				case want == nil || draw == 0:
					req = putOf("ann", `"f0":%d,"filler":%q`, n, strings.Repeat("x", size))
					want = req.Fields
				case draw == 1:
					req.Op, want = api.WriteRequest_DELETE, nil
				default:
					req.Fields, req.Remove = doc(`"f%d":%q`, rng.IntN(4), strings.Repeat("y", rng.IntN(1+size/8))), []string{fmt.Sprint("f", 4+rng.IntN(2))}
					if draw < 10 {
						req.Fields, req.Remove = doc(`"f4":%d`, n), []string{"f0"}
					}
					want = record.Update(want, req.Fields, req.Remove)
				}
				under(schema.NewRequestID(s.Wall(), uint64(n)).Bytes(), req, false)
				reply := s.write("ann", req).succeeds().reply.GetWrite()
				s.expect(!req.ReturnRecord || bytes.Equal(reply.Record, want), "write %d returned another record", n)
				s.expect(want == nil || bytes.Equal(s.get("ann").succeeds().reply.GetGet().Record, want), "write %d stored another record", n)
				all = append(all, sent{s.Wall(), req, reply})
				if s.Run(20 * time.Millisecond); n%100 == 99 {
					s.home("ann").FailOver()
				}
				if earlier := all[max(0, n-rng.IntN(100))]; s.Wall().Sub(earlier.at) < retention {
					again := s.write("ann", under(earlier.req.RequestId, earlier.req, true)).succeeds().reply.GetWrite()
					s.expect(again.EqualVT(earlier.reply), "after write %d, a retry got %v and not %v", n, again, earlier.reply)
				}
			}
			s.delete("ann")
			s.Run(expiry)
			s.expect(s.home("ann").Stored('u')+s.home("ann").Stored('p') == 0, "undo records or patches are left")
		})
	}
}

func TestAScanFindsEachOfManyPatches(t *testing.T) {
	s := begin(t)
	ids, want := s.neighbours("ann", 200), map[string]bool{}
	for n, id := range ids {
		put := putOf(id, `"filler":%q`, strings.Repeat("x", n%5*1000))
		s.write(id, put).succeeds()
		var set record.Doc
		if n%3 > 0 {
			set = doc(`"note":%q`, strings.Repeat("y", 200+n))
			s.write(id, &api.WriteRequest{Op: api.WriteRequest_UPDATE, Key: keyOf(id), Fields: set}).succeeds()
		}
		want[string(record.Update(put.Fields, set, nil))] = true
	}
	page := s.submit(s.home("ann"), &wire.Request{Op: &wire.Request_Scan{Scan: &api.ScanRequest{Limit: 1000}}}).succeeds().reply.GetScan()
	s.expect(len(page.Records) == len(ids) && !slices.ContainsFunc(page.Records, func(r []byte) bool { return !want[string(r)] }), "the scan has other records")
}

func TestASmallUpdateToALargeRecordLogsLittle(t *testing.T) {
	s := begin(t)
	s.write("ann", putOf("ann", `"n":0,"filler":%q`, strings.Repeat("x", 10_000))).succeeds()
	logged := 0
	s.Hold(func(step *shardtest.Step) bool {
		logged += len(step.Command)
		return false
	})
	const updates = 600
	for n := range updates {
		update := &api.WriteRequest{Op: api.WriteRequest_UPDATE, Key: keyOf("ann"), Fields: doc(`"n":%d`, n), ReturnRecord: true}
		s.write("ann", under(schema.NewRequestID(s.Wall(), uint64(n)).Bytes(), update, false)).succeeds()
	}
	s.expect(logged > 0 && logged < 200*updates, "each logged %d bytes", logged/updates)
	page := s.submit(s.home("ann"), &wire.Request{Op: &wire.Request_Scan{Scan: &api.ScanRequest{}}}).succeeds().reply.GetScan()
	s.expect(bytes.Equal(page.Records[0], s.get("ann").succeeds().reply.GetGet().Record), "a scan and a get differ")
}
