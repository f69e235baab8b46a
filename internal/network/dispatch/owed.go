package dispatch

import "iter"

// owed holds, by their ids, those who wait for a link's replies. It is under the link's lock. The zero value is empty.
//
// An application has thousands of links, and most have only a call or two at a time. A map would take three
// reads from memory for each of those, so it is only for a link that has more.
type owed struct {
	calls, inquiries int
	few              [4]waiter
	more             map[uint64]waiter
}

// waiter has a call or an inquiry. An id is never 0, which marks a free place.
type waiter struct {
	id      uint64
	call    *call
	inquiry *inquiry
	// throttled says that the link's throttle must hear of the reply.
	throttled bool
}

func (o *owed) count(w waiter, by int) {
	if w.call != nil {
		o.calls += by
	} else if w.inquiry != nil {
		o.inquiries += by
	}
}

func (o *owed) placeOf(id uint64) *waiter {
	for i := range o.few {
		if o.few[i].id == id {
			return &o.few[i]
		}
	}
	return nil
}

func (o *owed) add(w waiter) {
	o.count(w, 1)
	switch free := o.placeOf(0); {
	case free != nil:
		*free = w
	case o.more == nil:
		o.more = map[uint64]waiter{w.id: w}
	default:
		o.more[w.id] = w
	}
}

// take removes a waiter and returns it, or an empty one.
func (o *owed) take(id uint64) (w waiter) {
	if place := o.placeOf(id); place != nil {
		w, *place = *place, waiter{}
	} else {
		w = o.more[id]
		delete(o.more, id)
	}
	o.count(w, -1)
	return w
}

func (o *owed) all() iter.Seq[waiter] {
	return func(yield func(waiter) bool) {
		for _, w := range o.few {
			if w.id != 0 && !yield(w) {
				return
			}
		}
		for _, w := range o.more {
			if !yield(w) {
				return
			}
		}
	}
}
