package quillmart

import (
	"context"
	"math"
	"sync"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

func TestZipfFollowsItsLaw(t *testing.T) {
	const n, draws = 100, 1_000_000
	for _, skew := range []float64{0, 0.5, 0.99, 1, 1.3} {
		z, sum := NewZipf(n, skew), 0.0
		var counts [n + 1]float64
		for i := range draws {
			counts[z.Rank(float64(i)/draws)]++
		}
		for k := 1.0; k <= n; k++ {
			sum += math.Pow(k, -skew)
		}
		for k := 1; k <= n; k++ {
			want := draws * math.Pow(float64(k), -skew) / sum
			if math.Abs(counts[k]/want-1) > 0.04 {
				t.Errorf("skew %v: rank %d drawn %v times, want about %.0f", skew, k, counts[k], want)
			}
		}
	}
}

// busySink refuses the first try of every hundredth order.
type busySink struct {
	sync.Mutex
	accounts, orders, refused map[int64]int
}

func (s *busySink) PutAccount(_ context.Context, a Account) error {
	s.Lock()
	defer s.Unlock()
	s.accounts[a.ID]++
	return nil
}

func (s *busySink) PutOrder(_ context.Context, o Order) (string, error) {
	s.Lock()
	defer s.Unlock()
	if s.refused[o.ID]++; o.ID%100 == 0 && s.refused[o.ID] == 1 {
		return "", api.Errorf(api.Error_OVERLOADED, "busy")
	}
	s.orders[o.ID]++
	return "", nil
}

func TestPartsLoadEveryRecordOnce(t *testing.T) {
	data := NewData(Size{Accounts: 101, Orders: 5000, Merchants: 10}, 1)
	sink := &busySink{accounts: map[int64]int{}, orders: map[int64]int{}, refused: map[int64]int{}}
	for i := range int64(3) {
		if err := Load(t.Context(), sink, data, Part{i, 3}, func(_, _ int64) {}); err != nil {
			t.Fatal(err)
		}
	}
	for n, got := range map[int64]map[int64]int{data.Accounts: sink.accounts, data.Orders: sink.orders} {
		for id := int64(1); id <= n; id++ {
			if got[id] != 1 || len(got) != int(n) {
				t.Fatalf("id %d of %d written %d times, among %d ids", id, n, got[id], len(got))
			}
		}
	}
}
