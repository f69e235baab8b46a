package ingress

import (
	"container/list"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ledgerline/ledgerline/internal/network/poller"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
)

// Conn is a connection that somebody else has made. It has one reader and one writer at a time.
type Conn struct {
	// Conn is the socket as it was accepted. Once the connection has been lent, only its addresses are of use.
	net.Conn
	// Life ends when the connection is closed.
	Life context.Context
	// Address is the account of the machine at the other end.
	Address quota.Account
	// Named is for whoever notes the name of its caller.
	Named sync.Once

	// quiet reads and writes the socket without telling the runtime of its system calls, none of which blocks.
	// A write takes long enough for the runtime to give the processor to another thread otherwise.
	quiet atomic.Pointer[poller.Conn]
	// lent and unsent are the writer's: see lend.go.
	lent   bool
	unsent []byte

	listener *Listener
	origin   *origin
	end      context.CancelFunc
	// known is closed once the connection is no longer a stranger's, and account is set.
	known   chan struct{}
	account quota.Account
	// guests has a bit for each other account that has made calls on it. Accounts share bits.
	guests atomic.Uint64
	// resumeAt, unless nil, is when Read may go on.
	resumeAt atomic.Pointer[time.Time]
	// read counts what Read has taken from a stranger.
	read int
	// endTurn, unless nil, ends the stranger's turn.
	endTurn atomic.Pointer[func()]

	// These are under the registry's lock.
	stranger *list.Element // nil once it is none
	weight   int
	timeout  *time.Timer
	place    *quota.Reservation
	closed   bool
}

// Stranger reports whether nobody has yet authenticated on the connection.
func (c *Conn) Stranger() bool {
	select {
	case <-c.known:
		return false
	default:
		return true
	}
}

// Account returns the account that the connection was admitted under. It must not be a stranger's.
func (c *Conn) Account() quota.Account { return c.account }

// Carry notes that an admitted connection has a call of some account.
func (c *Conn) Carry(account quota.Account) {
	if account != c.account {
		c.guests.Or(1 << (account % 64))
	}
}

func (c *Conn) mayCarry(account quota.Account) bool {
	return account == c.account || c.guests.Load()&(1<<(account%64)) != 0
}

// Admit counts a stranger's connection against an account, for as long as valid holds. It reports false if
// the account has no room, and the connection stays a stranger's. One that has been admitted stays as it is.
func (c *Conn) Admit(account quota.Account, valid func() bool) bool {
	r := c.listener.registry
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.stranger == nil {
		return !c.closed
	}
	place := new(r.places.For(account))
	if !place.Grow(1) {
		return false
	}
	c.place, r.valid[c] = place, valid
	c.becomeKnown(account)
	return true
}

// AdmitNode is Admit for another node of the cluster, for which there is always room.
func (c *Conn) AdmitNode() {
	r := c.listener.registry
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.stranger != nil {
		c.becomeKnown(c.Address)
	}
}

func (c *Conn) becomeKnown(account quota.Account) {
	c.yield()
	c.leaveStrangers()
	c.account = account
	close(c.known)
}

func (c *Conn) leaveStrangers() {
	if c.stranger != nil {
		c.timeout.Stop()
		c.listener.addWeight(c, -c.weight)
		c.listener.strangers.Remove(c.stranger)
		c.stranger = nil
	}
}

// Spend charges a stranger for memory that it has made the node use, and closes the connection if that is too much.
func (c *Conn) Spend(bytes int) {
	if c.weigh(bytes) < 0 {
		_ = c.Close()
	}
}

// weigh adds to a stranger's weight, which may cost it or another its connection. It returns how much more may be added.
func (c *Conn) weigh(bytes int) (room int) {
	r := c.listener.registry
	r.mu.Lock()
	if c.stranger != nil {
		c.listener.addWeight(c, bytes)
	}
	room = ConnBytes + StrangerBytes - c.weight
	evicted := c.listener.evict()
	r.mu.Unlock()
	for _, other := range evicted {
		_ = other.Close()
	}
	return room
}

// Read waits once a stranger has sent all that it may. A first call with a large
// body may be that far ahead of the goroutine that authenticates it.
func (c *Conn) Read(into []byte) (int, error) {
	if at := c.resumeAt.Swap(nil); at != nil {
		select {
		case <-time.After(time.Until(*at)):
		case <-c.Life.Done():
		}
	}
	if !c.Stranger() {
		return c.quiet.Load().Read(into)
	}
	c.yield()
	// Half is left for Spend, so that such a caller is not cut off for its first few calls. What it has
	// spent must not stop the reading: its next call may be the one that is admitted, as at a node that was starting.
	room := StrangerBytes/2 - c.read
	if room <= 0 {
		select {
		case <-c.known:
		case <-c.Life.Done():
		}
		return c.Conn.Read(into)
	}
	n, err := c.Conn.Read(into[:min(len(into), room)])
	c.read += n
	c.Spend(n)
	if n > 0 && c.listener.registry.limits.Handshakes {
		c.awaitTurn()
	}
	return n, err
}

// Write waits, and heeds the deadline, only for what the kernel has no room for.
func (c *Conn) Write(data []byte) (int, error) {
	if _, isSocket := c.Conn.(*net.TCPConn); !isSocket {
		return c.Conn.Write(data)
	}
	if c.lent {
		return c.writeLent(data)
	}
	quiet := c.quiet.Load()
	n, err := quiet.TryWrite(data)
	if err != nil || n == len(data) {
		return n, err
	}
	rest, err := quiet.Write(data[n:])
	return n + rest, err
}

// awaitTurn has an address's strangers work on what they have read one at a time, so that a crowd of
// handshakes takes one core and not all. A turn lasts until the next Read, or for maxTurn.
func (c *Conn) awaitTurn() {
	turn := c.origin.turn
	select {
	case turn <- struct{}{}:
	case <-c.known:
		return
	case <-c.Life.Done():
		return
	}
	end := sync.OnceFunc(func() { <-turn })
	c.endTurn.Store(&end)
	time.AfterFunc(maxTurn, end)
}

func (c *Conn) yield() {
	if end := c.endTurn.Swap(nil); end != nil {
		(*end)()
	}
}

// Pause keeps Read from going on for a while.
func (c *Conn) Pause(d time.Duration) {
	if d > 0 {
		c.resumeAt.Store(new(time.Now().Add(d)))
	}
}

// Close may be called more than once.
func (c *Conn) Close() error {
	c.yield()
	r := c.listener.registry
	r.mu.Lock()
	c.leaveStrangers()
	c.closed = true
	if c.place != nil {
		c.place.Release()
	}
	delete(r.valid, c)
	r.mu.Unlock()
	err := c.quiet.Load().Close()
	c.end()
	return err
}

// Socket is for a poller, which closes the socket once it has a copy of its own. That leaves the
// connection counted, so the poller's owner must stop when Life ends, and then Close the connection.
func (c *Conn) Socket() net.Conn { return socket{c} }

type socket struct{ *Conn }

func (s socket) Close() error { return s.Conn.Conn.Close() }

func (s socket) SyscallConn() (syscall.RawConn, error) {
	return s.Conn.Conn.(syscall.Conn).SyscallConn()
}

// RemoteAddr returns an address by which Of finds the connection.
func (c *Conn) RemoteAddr() net.Addr { return address{c.Conn.RemoteAddr(), c} }

type address struct {
	net.Addr
	conn *Conn
}

// Of returns the connection with a remote address, or nil. The address is all that TLS and gRPC pass on of it.
func Of(remote net.Addr) *Conn {
	a, _ := remote.(address)
	return a.conn
}
