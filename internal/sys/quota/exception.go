package quota

// Some work asks for its memory in pieces, and can give none back until it has them all. If the pieces add up to more
// than an account's share, the rule would refuse the last of them at every try, even on an idle node. So one such job
// at a time may hold memory outside the pool. Whoever asks must bound the size of a job.

// exception is the job that holds memory outside a pool, if it has any pieces.
type exception struct {
	job    uint64
	pieces int
}

// Except lets a job hold a piece of n outside the pool, until release is called, which must happen only once.
// It returns nil if the piece is to be reserved as usual: the pool has ample room, or another job is the exception.
func (p *Pool) Except(job uint64, n int) (release func()) {
	if p == nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	// Half of the pool is left for the job's messages, which are reserved as usual.
	if p.used+n <= p.capacity/2 || p.exception.pieces > 0 && p.exception.job != job {
		return nil
	}
	p.exception = exception{job, p.exception.pieces + 1}
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.exception.pieces--
	}
}
