package dispatch

import "context"

type wantedKey struct{}

// YieldingTo returns a context for a call that holds memory which others may need. At each signal the call ends as if its time
// had run out, provided that its shard has long had no leader. A call that is merely slow goes on, so an overload wastes no work.
func YieldingTo(ctx context.Context, wanted <-chan struct{}) context.Context {
	if wanted == nil {
		return ctx
	}
	return context.WithValue(ctx, wantedKey{}, wanted)
}

func (k *call) yield() (done bool) {
	k.stripe.lock(k)
	defer k.stripe.unlock()
	if k.routed.Stranded() {
		k.cancelled.Store(true)
		k.stripe.router.Abort(&k.routed, k.routed.TimedOut())
	}
	return k.done
}
