// Package quota shares what a node has only so much of (memory, connections, places
// at a shard) among those who call it, so that nobody can take all of anything.
//
// There is one rule, the dynamic threshold that switches use for their buffers: an account
// may hold at most three times what is still free. So one account alone gets three quarters,
// k greedy ones leave 1/(3k+1) free, and most of that is there for the next to come.
// But those that come in turn and keep what they have leave only 1/4^k. So a pool may have a spare
// beyond its capacity, for accounts that hold little: each may have a 64th of what is free with that.
// If even that leaves an account too little, the others are held to an equal share (crowd.go).
// Large requests, which may be more than that, take turns (queue.go), and their shards may borrow (loan.go).
// Nothing is set aside or configured for an account, and one that holds nothing costs nothing.
package quota

import (
	"context"
	"math"
	"net/netip"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerline/ledgerline/internal/sys/spin"
)

const (
	// An account may hold so many times what is free,
	threshold = 3
	// and so many with what cannot be refused.
	overdraftThreshold = 7
	// Whatever the others hold, an account may hold what is free with the spare, divided by this.
	spareDivisor = 64
	// An account is light if it holds less than the mean, divided by this.
	lightDivisor = 4
	// It is modest if it holds no more than the capacity, divided by this.
	modestDivisor = 16
)

// Account is who is charged: an API key, a certificate at one address, or the address of a caller that has neither.
// The zero Account is the cluster's own work.
type Account uint64

// OfKey returns the account of the API key with an id. It is the same on every node.
func OfKey(id uint32) Account { return Account(id) }

// OfTable returns the account of the work that a table's shards do by themselves.
func OfTable(id uint32) Account { return Account(id) | 1<<62 }

// IsKey reports whether the account is an API key's.
func (a Account) IsKey() bool { return a != 0 && a <= math.MaxUint32 }

// OfAddress returns the account of callers at an address. One machine has a whole /64 of IPv6.
func OfAddress(address netip.Addr) Account {
	address = address.Unmap()
	if address.Is6() {
		address = netip.PrefixFrom(address, 64).Masked().Addr()
	}
	bytes := address.As16()
	return Account(xxhash.Sum64(bytes[:]) | 1<<63)
}

// The account of a certificate has a flag, a hash of the serial number, and below that some bits of the address.
const certificateFlag, addressBits = 61, 16

// OfCertificate returns the account of whoever shows the certificate with a serial number, at any address.
func OfCertificate(serial string) Account {
	return Account(xxhash.Sum64String(serial)>>(64-certificateFlag)|1<<certificateFlag) >> addressBits << addressBits
}

// At returns a certificate's account at one address.
func (a Account) At(address Account) Account { return a | address&(1<<addressBits-1) }

// Certificate returns what OfCertificate did, or 0 if the account is not a certificate's.
func (a Account) Certificate() Account {
	if a>>certificateFlag != 1 {
		return 0
	}
	return a >> addressBits << addressBits
}

type accountKey struct{}

// NewContext returns a context whose calls are made for an account.
func NewContext(ctx context.Context, a Account) context.Context {
	return context.WithValue(ctx, accountKey{}, a)
}

// FromContext returns the account that NewContext was given, or zero.
func FromContext(ctx context.Context) Account {
	a, _ := ctx.Value(accountKey{}).(Account)
	return a
}

// Fits is the rule: it reports whether one who holds so much may take n more of what is free.
func Fits(held, n, free int) bool { return held+n <= threshold*(free-n) }

// Most returns what one who holds nothing may take of what is free.
func Most(free int) int { return max(free, 0) * threshold / (threshold + 1) }

// LeftBy returns what one who takes so much must leave free.
func LeftBy(taken int) int { return taken / threshold }

// Pool is one resource. It is safe for concurrent use. A nil Pool has no end.
type Pool struct {
	capacity, spare int

	mu   spin.Mutex
	used int
	held map[Account]int // has no zeros
	// wanting has those of them that were refused since the last tick.
	wanting map[Account]bool
	crowding
	queues []*queue // by stage, or nil

	exception exception
	loans     loans
}

// NewPool returns a pool of which nothing is held.
func NewPool(capacity int) *Pool {
	return &Pool{capacity: capacity, held: map[Account]int{}, wanting: map[Account]bool{}}
}

// WithSpare lets a new pool's small accounts go so much beyond its capacity together.
func (p *Pool) WithSpare(spare int) *Pool {
	p.spare = spare
	return p
}

// fits reports whether an account may take n more.
func (p *Pool) fits(a Account, n int) bool {
	held, free := p.held[a], p.capacity-p.used
	fits := Fits(held, n, free) || p.spares(a, n)
	if p.level > 0 {
		return held+n <= p.level && (fits || n <= free+p.lent())
	}
	return fits
}

// allows is fits, but notes a refusal.
func (p *Pool) allows(a Account, n int) bool {
	held, fits := p.held[a], p.fits(a, n)
	if !fits && (p.leastRefused == 0 || held+n < p.leastRefused) {
		p.leastRefused = held + n
	}
	if !fits && held > 0 {
		p.wanting[a] = true
	}
	return fits
}

// spares reports whether an account is small enough to take n more from the spare.
func (p *Pool) spares(a Account, n int) bool {
	return p.spare > 0 && (p.held[a]+n)*spareDivisor <= p.capacity+p.spare-p.used
}

// Used returns what all accounts hold together.
func (p *Pool) Used() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	used := p.used + p.loans.used
	for _, q := range p.queues {
		used += q.used + q.waiting
	}
	return used
}

// Light reports whether an account holds far less than the others do.
func (p *Pool) Light(a Account) bool {
	if p == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.held[a]*lightDivisor*len(p.held) < p.used
}

// Modest reports whether an account holds only a small part of the pool, whatever the others do.
func (p *Pool) Modest(a Account) bool {
	if p == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.held[a]*modestDivisor <= p.capacity
}

// Reservation is a part of what an account holds. It must not be copied once it has grown.
type Reservation struct {
	pool    *Pool
	account Account
	// These are under the pool's lock.
	size     int
	borrowed int
	released bool
	turn     *Turn
}

// For returns an empty reservation.
func (p *Pool) For(a Account) Reservation { return Reservation{pool: p, account: a} }

// Another returns an empty reservation of the same account.
func (r *Reservation) Another() *Reservation { return new(r.pool.For(r.account)) }

// Grow takes n more, and reports whether the rule allowed it.
func (r *Reservation) Grow(n int) bool {
	p := r.pool
	if p == nil {
		return true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return r.grow(n)
}

func (r *Reservation) grow(n int) bool {
	fits := !r.released && r.pool.allows(r.account, n)
	if fits {
		r.add(n)
	}
	return fits
}

// Overdraw takes n more whatever the rule says. It reports false once the
// account is so far beyond its share that something of its own has to go.
func (r *Reservation) Overdraw(n int) bool {
	p := r.pool
	if p == nil {
		return true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	r.add(n)
	return p.held[r.account] <= overdraftThreshold*(p.capacity-p.used) || p.spares(r.account, 0)
}

// Shrink gives back n of what was taken.
func (r *Reservation) Shrink(n int) { r.Overdraw(-n) }

// Release gives back everything. The reservation stays empty from then on,
// so whoever is late to grow or shrink it does no harm.
func (r *Reservation) Release() {
	p := r.pool
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	r.add(-r.size)
	r.repay()
	r.released = true
	if t := r.turn; t != nil {
		t.queue.leave(t)
	}
}

func (r *Reservation) add(n int) {
	if r.released {
		return
	}
	p := r.pool
	r.size += n
	p.used += n
	if held := p.held[r.account] + n; held == 0 {
		delete(p.held, r.account)
		delete(p.wanting, r.account)
	} else {
		p.held[r.account] = held
	}
}
