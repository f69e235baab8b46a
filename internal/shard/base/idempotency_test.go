package base

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
)

// instantTerm applies each proposal at once, on all replicas.
type instantTerm struct {
	shard.Term
	replicas []*machine
}

func (instantTerm) AgreedTime() time.Time  { return time.Unix(0, 0) }
func (instantTerm) ClusterTime() time.Time { return time.Unix(0, 0) }

func (t instantTerm) Propose(command []byte, done func(any)) {
	for _, m := range t.replicas {
		m.Apply(command)
	}
	done(nil)
}

func TestResultsExpireOnTimeHoweverOftenLeadersChange(t *testing.T) {
	for _, tenure := range []time.Duration{7 * time.Second, 50 * time.Second, 61 * time.Second, time.Hour} {
		var term instantTerm
		for range 3 {
			m := Open(1, memkv.New().Space(1), nil, Options{Retention: 10 * time.Minute}).(*machine)
			m.newestEpoch().Records, term.replicas = 1, append(term.replicas, m)
		}
		now := time.Duration(0)
		for ; now < time.Hour && term.replicas[0].idempotencyRecords() > 0; now += time.Second {
			l := &leader{term: term, electedAt: now.Truncate(tenure)}
			l.machine = term.replicas[now/tenure%3]
			l.resultFinder = resultFinder{machine: l.machine, term: term}
			l.expireIdempotencyRecords(now)
		}
		if now < 15*time.Minute || now > 40*time.Minute {
			t.Errorf("with a new leader every %v, a result is kept for %v", tenure, now)
		}
	}
}
