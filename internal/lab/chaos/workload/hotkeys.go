package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

// crowdSize is how many clients write to one record at the same instant.
const crowdSize = 5

// newCrowd returns the clients that hammer uses.
func (w *Workload) newCrowd() (crowd []*worker) {
	for i := range uint64(crowdSize) {
		rng := rand.New(rand.NewPCG(w.Seed, uint64(w.Part)<<32|1<<31|i))
		crowd = append(crowd, &worker{Workload: w, Caller: w.Caller(fmt.Sprint("hot", i)), rng: rng})
	}
	return crowd
}

// hammer sends bursts of writes to one record, so that each is worked out on others that are only proposed.
func (w *Workload) hammer(ctx context.Context) {
	rng := w.crowd[0].rng
	for Sleep(ctx, between(rng, 50*time.Millisecond, 400*time.Millisecond)) {
		write, id := (*worker).writeHotOrder, rng.Int64N(hotOrders)
		if rng.IntN(2) == 0 {
			write, id = (*worker).writeHotAccount, rng.Int64N(hotAccounts)
		}
		var burst sync.WaitGroup
		for _, k := range w.crowd {
			burst.Go(func() {
				if k.chooseRoute(); len(k.doubts) > 0 {
					k.retry()
				} else {
					write(k, id)
				}
			})
		}
		burst.Wait()
	}
}
