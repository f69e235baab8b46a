// Package rates holds each API key to its rate, which is for the whole cluster.
//
// No call waits for another node. Each node has a token bucket for the key, and tells the catalog in its heartbeats how
// many calls the key tries to make there, which is its demand. The answer has the sum for all nodes.
//
//   - While that sum is above the rate, the nodes divide the rate in proportion to their demands.
//   - Below it, each node may take all that the others leave. So a caller within its rate is not refused for moving from
//     one node to another. The price is that a sudden burst at many nodes exceeds the rate until they have heard of it.
//   - A new rate is divided evenly until the demands are known, so it bites at once.
//   - While the catalog is down, each node goes by the others' last demands.
//
// docs/finding-load.md says what callers see of this.
package rates

import (
	"maps"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const (
	// minWindow keeps heartbeats that come close together from measuring noise.
	minWindow = 500 * time.Millisecond
	// A demand is a moving average, in which what is this old counts half.
	halfLife = time.Second
	// A smaller demand is none, so that an idle key leaves the heartbeats.
	leastDemand = 0.01
	// learning is how long it takes all nodes to report a demand, and then to hear the sum.
	learning = 2 * time.Second
	// A client may ask all shards up to so many times for one page. It must get that page once it has waited as it was told.
	pageRounds = 8
	// minRetryAfter keeps the callers of a key with a high rate from coming straight back.
	minRetryAfter = 20 * time.Millisecond
)

// Limiter is one node's part. The zero value is ready, and it is safe for concurrent use.
type Limiter struct {
	mu      sync.Mutex
	buckets map[uint32]*bucket // by key
}

// bucket counts in calls, and in calls a second.
type bucket struct {
	rate float64
	// tokens is below 0 after a call that counts as more than there were.
	tokens   float64
	filledAt time.Time

	// Until evenUntil this node gets one of so many parts.
	nodes     float64
	evenUntil time.Time

	// tried counts the calls since triedSince, which own does not cover yet.
	tried       float64
	triedSince  time.Time
	own, others float64
}

// Limited returns an account's API key if that has a rate, and otherwise nil.
func Limited(view *topology.View, account quota.Account) *api.APIKey {
	if account.IsKey() {
		if key := view.APIKey(uint32(account)); key.GetRate() > 0 {
			return key
		}
	}
	return nil
}

// Admit charges a Limited key for a request that counts as so many calls, or refuses it. One that counts
// as many needs room for only the first, since it could otherwise never pass. Later calls pay off the rest.
func (l *Limiter) Admit(view *topology.View, key *api.APIKey, calls float64, now time.Time) *api.Error {
	return l.admit(view, key, calls, false, now)
}

// AdmitPart is Admit for one of the requests by which a client makes a page. It may overdraw a little, or the page's first requests
// would use up, at every try, the room that its caller has waited for.
func (l *Limiter) AdmitPart(view *topology.View, key *api.APIKey, calls float64, now time.Time) *api.Error {
	return l.admit(view, key, calls, true, now)
}

func (l *Limiter) admit(view *topology.View, key *api.APIKey, calls float64, mayOverdraw bool, now time.Time) *api.Error {
	l.mu.Lock()
	defer l.mu.Unlock()
	b := l.bucketOf(view, key, now)
	b.tried += calls
	needed := 1.0
	if mayOverdraw {
		needed = -pageRounds / b.nodes
	}
	if b.tokens >= needed {
		b.tokens -= calls
		return nil
	}
	cause.Process.Refuse(cause.Unknown, cause.CallerRate)
	refusal := api.Errorf(api.Error_OVERLOADED, "this API key may make %d calls a second; slow down and try again", key.Rate)
	// A share that is small now will have grown within a second. The jitter parts those who were refused together.
	lacking := 1 - b.tokens
	seconds := max(min(lacking/b.share(now), max(1, lacking/b.rate)), minRetryAfter.Seconds())
	refusal.RetryAfterMs = uint32(1000 * seconds * (1 + rand.Float64()/2))
	return refusal
}

// Charge is Admit for a later step of a call that has been admitted.
func (l *Limiter) Charge(view *topology.View, key *api.APIKey, calls float64, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	b := l.bucketOf(view, key, now)
	b.tried += calls
	b.tokens -= calls
}

// bucketOf returns a bucket that has been filled up to now.
func (l *Limiter) bucketOf(view *topology.View, key *api.APIKey, now time.Time) *bucket {
	b := l.buckets[key.Id]
	if b == nil {
		b = &bucket{tokens: math.Inf(1), filledAt: now, triedSince: now, evenUntil: now.Add(learning), nodes: float64(max(view.Size(), 1))}
		if l.buckets == nil {
			l.buckets = map[uint32]*bucket{}
		}
		l.buckets[key.Id] = b
	}
	b.rate = float64(key.Rate)
	passed, share := max(now.Sub(b.filledAt), 0), b.share(now)
	// It holds a second's calls, and one more, so that even the smallest share adds up to a call.
	b.tokens, b.filledAt = min(b.tokens+share*passed.Seconds(), share+1), b.filledAt.Add(passed)
	return b
}

// share returns this node's part of the rate.
func (b *bucket) share(now time.Time) float64 {
	switch {
	case now.Before(b.evenUntil):
		return b.rate / b.nodes
	case b.own+b.others > b.rate:
		return b.rate * b.own / (b.own + b.others)
	}
	return b.rate - b.others
}

// Demands returns what the node's next heartbeat is to say.
func (l *Limiter) Demands(view *topology.View, now time.Time) (demands []*wire.Demand) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.buckets, func(id uint32, _ *bucket) bool { return view.APIKey(id).GetRate() == 0 })
	for key := range view.EachAPIKey() {
		if key.Rate == 0 {
			continue
		}
		b := l.bucketOf(view, key, now)
		b.measure(now)
		if b.own > 0 {
			demands = append(demands, &wire.Demand{ApiKey: key.Id, CallsPerSecond: float32(b.own)})
		}
	}
	return demands
}

func (b *bucket) measure(now time.Time) {
	window := now.Sub(b.triedSince)
	if window < minWindow {
		return
	}
	// A debt is demand too, or every node would pay one off at the whole rate.
	latest := max(b.tried/window.Seconds(), min(-b.tokens, b.rate))
	kept := math.Exp2(-float64(window) / float64(halfLife))
	if now.Before(b.evenUntil) {
		kept = 0
	}
	b.own, b.tried, b.triedSince = kept*b.own+(1-kept)*latest, 0, now
	if b.own < leastDemand {
		b.own = 0
	}
}

// Hear takes the sums in the answer to that heartbeat.
func (l *Limiter) Hear(sums []*wire.Demand) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, b := range l.buckets {
		b.others = 0
	}
	for _, sum := range sums {
		if b := l.buckets[sum.ApiKey]; b != nil {
			b.others = max(float64(sum.CallsPerSecond)-b.own, 0)
		}
	}
}
