package window

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// leastBytes may be under way on a link of which nothing is known.
	leastBytes = 32 << 10
	// slowestByte is how long a byte takes on the slowest link that is provided for, of 300 kbit/s.
	slowestByte = 8 * time.Second / 300_000
	// maxGain bounds the room that an answer makes, as a multiple of its call's bytes.
	maxGain = 2
	// A call waits on the link for up to maxGain spans, and is late after so many. Lost packets need the margin.
	crossingSpans = 3 * maxGain
	// The room that answers have made lapses in so many steps.
	steps = 8
	// reviewEvery is how often a call that waits looks for calls that no longer use the link.
	reviewEvery = 100 * time.Millisecond
)

// ErrSilent ends a call that was never made, because those ahead of it got no answer from its destination.
var ErrSilent = errors.New("the calls ahead of this one got no answer")

// Upload bounds the bytes that calls to several destinations have under way on one link. The rule is that they may have
// about as many as are answered in a second. So no call waits long on the link, whatever its size.
//
// A destination that does not answer must not stop the rest. So none takes more than half of the room, any two may
// have a call each, and bytes do not count while their destination is out, or once any link would have carried them.
type Upload[To comparable] struct {
	// timeout is the calls' own, and span how long an answer makes room: half a second, unless the timeout is short.
	timeout, span time.Duration
	isOut         func(To) bool
	// next is held by the one call that waits for room on the link. So the destinations take turns.
	next  *semaphore.Weighted
	ended chan struct{}

	mu     sync.Mutex
	queues map[To]*queue
	// counted is the sum of the queues' counted bytes, and busy is how many queues have any.
	counted, busy int
	// earned has the room that answers made in each step of the last span. The first began at stepAt, and is the newest.
	earned [steps]int
	stepAt time.Time
}

// queue is the calls to one destination. It is dropped when there are none.
type queue struct {
	// next is held by the first call that waits.
	next  *semaphore.Weighted
	ended chan struct{}
	calls int
	// counted <= bytes. The rest is under way, but is taken not to be on the link.
	bytes, counted int
	// By crossedAt the link has carried the last call that was made.
	crossedAt, answeredAt time.Time
	// silent says that a call has run out of time since the last answer.
	silent bool
}

// Turn tells a call what to expect of the link.
type Turn struct {
	// Crossing is how long the call may take to arrive. To send a copy sooner would only fill the link.
	Crossing time.Duration
	// Extra is to be added to its timeout, for the bytes that the link has not shown that it carries quickly.
	Extra time.Duration
}

// NewUpload returns a window for calls with some timeout. isOut reports whether calls to a destination are being
// held back, since it cannot be reached.
func NewUpload[To comparable](timeout time.Duration, isOut func(To) bool) *Upload[To] {
	return &Upload[To]{
		timeout: timeout, span: min(max(timeout/10, reviewEvery), time.Second/2), isOut: isOut,
		next: semaphore.NewWeighted(1), ended: make(chan struct{}, 1), queues: map[To]*queue{},
	}
}

// Do makes a call of so many bytes once there is room. The call reports whether it was answered.
// An error means that it was not made, and is the context's or ErrSilent.
func (u *Upload[To]) Do(ctx context.Context, to To, bytes int, call func(Turn) (answered bool)) error {
	q := u.join(to)
	defer u.leave(to, q)
	turn, err := u.admit(ctx, to, q, bytes)
	if err != nil {
		return err
	}
	began, answered := time.Now(), false
	defer func() { u.end(q, bytes, began, answered) }()
	answered = call(turn)
	return nil
}

func (u *Upload[To]) join(to To) *queue {
	u.mu.Lock()
	defer u.mu.Unlock()
	q := u.queues[to]
	if q == nil {
		q = &queue{next: semaphore.NewWeighted(1), ended: make(chan struct{}, 1)}
		u.queues[to] = q
	}
	q.calls++
	return q
}

func (u *Upload[To]) leave(to To, q *queue) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if q.calls--; q.calls == 0 {
		delete(u.queues, to)
	}
}

// admit waits for room in the destination's half, and then for room on the link.
func (u *Upload[To]) admit(ctx context.Context, to To, q *queue, bytes int) (turn Turn, err error) {
	arrived, hopeless := time.Now(), false
	if err := q.next.Acquire(ctx, 1); err != nil {
		return turn, err
	}
	defer q.next.Release(1)
	if err := u.await(ctx, q.ended, func(now time.Time) bool {
		// Had it been made at once, it would have failed by now. To fail one by one would take a timeout for each.
		hopeless = q.silent && min(now.Sub(arrived), now.Sub(q.answeredAt)) >= u.timeout
		fits := q.bytes == 0 || q.bytes+bytes <= (leastBytes+u.earnedAt(now))/2
		// A destination may hold some calls for reasons of their own, and yet answer others.
		return hopeless || fits || now.After(q.crossedAt) && !u.isOut(to)
	}); err != nil {
		return turn, err
	} else if hopeless {
		return turn, ErrSilent
	}
	if err := u.next.Acquire(ctx, 1); err != nil {
		return turn, err
	}
	defer u.next.Release(1)
	err = u.await(ctx, u.ended, func(now time.Time) bool {
		earned := u.earnedAt(now)
		if u.busy > 1 && u.counted+bytes > leastBytes+earned {
			return false
		}
		q.bytes += bytes
		u.count(q, q.counted+bytes)
		turn.Extra = min(time.Duration(max(u.counted-earned, 0))*slowestByte, maxTimeout)
		turn.Crossing = min(time.Duration(u.counted)*slowestByte, crossingSpans*u.span+turn.Extra)
		q.crossedAt = now.Add(max(turn.Crossing, maxGain*u.span))
		return true
	})
	return turn, err
}

// await returns once a step, which runs under the lock, reports that it is done.
func (u *Upload[To]) await(ctx context.Context, ended <-chan struct{}, step func(now time.Time) (done bool)) error {
	var reviews <-chan time.Time
	for {
		u.mu.Lock()
		done := step(time.Now())
		u.mu.Unlock()
		if done {
			return nil
		}
		if reviews == nil {
			reviews = time.Tick(reviewEvery)
		}
		select {
		case <-ended:
		case <-reviews:
			if ended == u.ended { // Only room on the link can come of it.
				u.review()
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// review counts just the bytes that may be on the link. Those of a destination that has come back count again.
func (u *Upload[To]) review() {
	u.mu.Lock()
	defer u.mu.Unlock()
	now := time.Now()
	for to, q := range u.queues {
		if now.After(q.crossedAt) || u.isOut(to) {
			u.count(q, 0)
		} else {
			u.count(q, q.bytes)
		}
	}
}

func (u *Upload[To]) count(q *queue, bytes int) {
	u.counted += bytes - q.counted
	u.busy += min(bytes, 1) - min(q.counted, 1)
	q.counted = bytes
}

// earnedAt returns the room that the answers of the last span have made.
func (u *Upload[To]) earnedAt(now time.Time) (bytes int) {
	if now.Sub(u.stepAt) >= u.span {
		u.earned, u.stepAt = [steps]int{}, now
	}
	for step := u.span / steps; now.Sub(u.stepAt) >= step; u.stepAt = u.stepAt.Add(step) {
		copy(u.earned[1:], u.earned[:])
		u.earned[0] = 0
	}
	for _, some := range u.earned {
		bytes += some
	}
	return bytes
}

func (u *Upload[To]) end(q *queue, bytes int, began time.Time, answered bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	now := time.Now()
	q.bytes -= bytes
	u.count(q, max(q.counted-bytes, 0))
	if took := now.Sub(began); answered {
		// A call that took several spans shows only that the link carries a part of its bytes in one.
		u.earnedAt(now)
		u.earned[0] += int(int64(bytes) * int64(u.span) / int64(max(took, u.span/maxGain)))
		q.answeredAt, q.silent = now, false
	} else if took >= u.timeout/2 {
		q.silent = true
	}
	for _, ended := range []chan struct{}{q.ended, u.ended} {
		select {
		case ended <- struct{}{}:
		default:
		}
	}
}
