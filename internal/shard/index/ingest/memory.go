package ingest

import (
	"math"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// chargeStep is the unit in which a queue is charged. One that holds less takes no lock, and always has
// room for another feed. So every shard moves on, whatever the others hold and however large a change is.
const chargeStep = 32 << 10

// share is a queue's part of the memory that all the queues of its node have together.
type share struct {
	pool    *quota.Pool
	account quota.Account
	// adopt has a request answered when the term ends, which gives the memory back.
	adopt func(*shard.Request)

	// While charged is 0, the others are not in use.
	charged int
	held    *quota.Reservation
	work    *shard.Request
}

// hold notes how many bytes the queue has now.
func (s *share) hold(bytes int) {
	bytes -= bytes % chargeStep
	if bytes == s.charged || s.pool == nil {
		return
	}
	if s.charged == 0 {
		held := new(s.pool.For(s.account))
		s.held, s.work = held, shard.NewRequest(&wire.Request{}, shard.Address{}, math.MaxInt64, func(*wire.Reply) { held.Release() })
		s.adopt(s.work)
	}
	s.held.Overdraw(bytes - s.charged)
	if s.charged = bytes; bytes == 0 {
		s.work.Reply(nil)
	}
}

// spent reports whether the queue holds all that it may beside the others.
func (s *share) spent() bool { return s.charged > 0 && !s.held.Overdraw(0) }
