package base

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

func TestRecentMissesNoRequestAndSparesNearlyAllReadsDespiteAFastClock(t *testing.T) {
	var (
		r     recent
		all   [][]byte
		reads int
	)
	rng := rand.New(rand.NewPCG(1, 2))
	for n := range 5 * maxRecent {
		drawn := time.Unix(1e9, 0).Add(time.Duration(n-rng.IntN(500)) * time.Millisecond)
		if n%10 == 0 {
			drawn = drawn.Add(schema.MaxClockLead)
		}
		request := appendRequest(nil, nil, &api.WriteRequest{RequestId: schema.NewRequestID(drawn, rng.Uint64()).Bytes()}, nil)
		if r.mayHold(request) {
			reads++
		}
		r.add(request)
		all = append(all, request)
	}
	for n, request := range all {
		if !r.mayHold(request) {
			t.Fatalf("request %d is taken for new", n)
		}
	}
	if reads > len(all)/100 || len(r.marks) > maxRecent {
		t.Errorf("%d reads for %d new requests, with %d marks", reads, len(all), len(r.marks))
	}
}
