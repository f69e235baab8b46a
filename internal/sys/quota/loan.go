package quota

// What a shard needs for an update of a large record, or for a large reply, is asked for on a lane, which cannot wait for a turn.
// Among many accounts that is more than an equal share, so the pool would refuse it at every try. A pool with queues therefore
// has one more reserve, which lends to one request of each small account at a time. An account that has borrowed lately leaves
// half of it to those that have not, or it would go to whoever asks most often.

type loans struct {
	used int
	// to has each account's one reservation with a loan.
	to map[Account]*Reservation
	// lately has the accounts that have borrowed since the last tick.
	lately map[Account]bool
}

// GrowWork is Grow for what a shard needs to serve a request that has been let in.
func (r *Reservation) GrowWork(n int) bool { return r.growWork(n, true) }

// HasRoomForWork reports whether GrowWork would succeed now.
func (r *Reservation) HasRoomForWork(n int) bool { return r.growWork(n, false) }

func (r *Reservation) growWork(n int, take bool) bool {
	p := r.pool
	if p == nil {
		return true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	switch l := &p.loans; {
	case r.released:
		return false
	case p.allows(r.account, n):
		if take {
			r.add(n)
		}
	case !r.mayBorrow(n):
		return false
	case take:
		r.borrowed += n
		l.used, l.to[r.account], l.lately[r.account] = l.used+n, r, true
	}
	return true
}

func (r *Reservation) mayBorrow(n int) bool {
	p, l := r.pool, &r.pool.loans
	if holder := l.to[r.account]; p.queues == nil || holder != nil && holder != r || p.held[r.account] > p.capacity/wantDivisor {
		return false
	}
	reserve := p.capacity / reserveDivisor
	if l.lately[r.account] {
		return l.used+n <= reserve/2
	}
	// Work that is alone may be as large as the most that a shard charges, which is half of the smallest pool.
	return l.used+n <= reserve || l.used == 0 && n <= p.capacity/2
}

func (r *Reservation) repay() {
	if l := &r.pool.loans; r.borrowed > 0 {
		l.used, r.borrowed = l.used-r.borrowed, 0
		delete(l.to, r.account)
	}
}
