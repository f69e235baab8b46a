package window

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const callTimeout = 5 * time.Second

// transfer is calls over a link that carries them in order, also those that have timed out.
type transfer struct {
	bitsPerSecond, shards int
	// The first so many shards take nothing, and are known to be out. So many more take calls, and never answer.
	out, hung int
	sizes     []int

	mu              sync.Mutex
	freeAt, lastAck time.Time
	failed          int
}

// run returns how long the sound shards took, and how long all did.
func (x *transfer) run() (sound, all time.Duration) {
	u, began := NewUpload(callTimeout, func(shard int) bool { return shard < x.out }), time.Now()
	var calls sync.WaitGroup
	for i, size := range x.sizes {
		calls.Go(func() {
			shard, answered := i%x.shards, false
			_ = u.Do(context.Background(), shard, size, func(turn Turn) bool {
				answered = x.call(shard, size, callTimeout+turn.Extra)
				return answered
			})
			x.mu.Lock()
			defer x.mu.Unlock()
			if answered {
				x.lastAck = time.Now()
			} else if shard >= x.out+x.hung {
				x.failed++
			}
		})
		synctest.Wait()
	}
	calls.Wait()
	return x.lastAck.Sub(began), time.Since(began)
}

func (x *transfer) call(shard, size int, timeout time.Duration) (answered bool) {
	x.mu.Lock()
	if shard >= x.out {
		x.freeAt = time.Now().Add(max(time.Until(x.freeAt), 0) + x.timeFor(size))
	}
	takes := time.Until(x.freeAt) + 20*time.Millisecond
	x.mu.Unlock()
	if shard < x.out+x.hung {
		takes = timeout
	}
	time.Sleep(min(takes, timeout))
	return takes < timeout
}

func (x *transfer) timeFor(sizes ...int) (total time.Duration) {
	for _, size := range sizes {
		total += time.Duration(size) * 8 * time.Second / time.Duration(x.bitsPerSecond)
	}
	return total
}

func TestAnUploadFillsAnyLinkAndNoCallTimesOut(t *testing.T) {
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 0))
		x := &transfer{bitsPerSecond: 300_000 << rng.IntN(13), shards: 1 << rng.IntN(7)}
		for range 3 { // Small calls must make no room for the large ones that follow them.
			size := 400_000 >> rng.IntN(13)
			for range min(500, 4_000_000/size) {
				x.sizes = append(x.sizes, size)
			}
		}
		synctest.Test(t, func(t *testing.T) {
			if took, _ := x.run(); x.failed > 0 || took > x.timeFor(x.sizes...)*11/10+time.Second {
				t.Errorf("seed %d: %d calls fail, and it takes %v for %v of bytes", seed, x.failed, took, x.timeFor(x.sizes...))
			}
		})
	}
}

func TestDeadDestinationsStopNoOthersAndFailTogether(t *testing.T) {
	for _, size := range []int{100, 5000, 200_000} {
		for _, x := range []*transfer{{out: 1}, {out: 6}, {out: 8}, {hung: 1}, {out: 3, hung: 1}} {
			x.bitsPerSecond, x.shards = 1e9, 8
			for range 800 {
				x.sizes = append(x.sizes, size)
			}
			synctest.Test(t, func(t *testing.T) {
				if sound, all := x.run(); x.failed > 0 || sound > callTimeout/2 || all > 4*callTimeout {
					t.Errorf("%d bytes, %d out, %d hung: %d others fail, they take %v, and all %v", size, x.out, x.hung, x.failed, sound, all)
				}
			})
		}
	}
}
