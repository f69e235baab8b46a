package ingress

import (
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

// pipes is a listener of connections in memory, from any address.
type pipes struct {
	net.Listener
	next net.Conn
}

func (p *pipes) Accept() (net.Conn, error) { return p.next, nil }

type from struct {
	net.Conn
	machine byte
}

func (f from) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(10, 0, 0, f.machine)} }

// connect returns the node's end of a new connection, and the caller's.
func connect(l *Listener, machine byte) (*Conn, net.Conn) {
	near, far := net.Pipe()
	l.Listener.(*pipes).next = from{near, machine}
	conn, _ := l.Accept()
	return Of(conn.RemoteAddr()), far
}

func open(c *Conn) bool { return c.Life.Err() == nil }

func always() bool { return true }

func TestStrangersMakeWayByAddressAndThenByAge(t *testing.T) {
	l := NewRegistry(Limits{Admitted: 8, Strangers: 8}).Listen(&pipes{})
	slow, _ := connect(l, 1)
	admitted, _ := connect(l, 2)
	admitted.Admit(7, always)
	var flood []*Conn
	for range 100 {
		c, _ := connect(l, 2)
		flood = append(flood, c)
	}
	if !open(slow) || !open(admitted) {
		t.Error("the flood has cost another its connection")
	}
	for i, c := range flood {
		if open(c) != (i >= 100-7) {
			t.Errorf("connection %d of the flood: open is %t", i, open(c))
		}
	}
	if flood[0].Admit(7, always) {
		t.Error("a closed connection was admitted")
	}
}

func TestAStrangerIsReadSoFarAndKeptSoLong(t *testing.T) {
	for _, admit := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, caller := connect(NewRegistry(Limits{Admitted: 8, Strangers: 64, Handshakes: true}).Listen(&pipes{}), 1)
			const size = 4 * StrangerBytes
			go func() {
				_, _ = caller.Write(make([]byte, size))
				_ = caller.Close()
			}()
			if admit {
				time.AfterFunc(time.Second, func() { c.Admit(7, always) })
			}
			began := time.Now()
			n, err := io.Copy(io.Discard, c)
			if admit && (n != size || err != nil) {
				t.Errorf("an admitted caller sent %d bytes: %v", n, err)
			}
			if !admit && (n > StrangerBytes || time.Since(began) != StrangerTimeout || !errors.Is(err, io.ErrClosedPipe)) {
				t.Errorf("a stranger sent %d bytes in %v: %v", n, time.Since(began), err)
			}
			time.Sleep(time.Hour)
			if open(c) != admit {
				t.Errorf("admitted %t, open %t", admit, open(c))
			}
		})
	}
}

func TestAStrangerWhoseCallsAreRefusedIsReadUntilItIsHungUpOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, caller := connect(NewRegistry(Limits{Admitted: 8, Strangers: 64}).Listen(&pipes{}), 1)
		go func() { _, _ = caller.Write(make([]byte, 100)) }()
		began := time.Now()
		for open(c) {
			_, _ = c.Read(make([]byte, 1))
			c.Spend(StrangerBytes / 16)
		}
		if took := time.Since(began); took > 0 {
			t.Errorf("it was left unread for %v", took)
		}
	})
}

func TestAnAccountHasItsShareOfConnectionsWhileItIsValid(t *testing.T) {
	r := NewRegistry(Limits{Admitted: 16, Strangers: 64})
	l, valid := r.Listen(&pipes{}), true
	var greedy []*Conn
	for range 16 {
		if c, _ := connect(l, 1); c.Admit(7, func() bool { return valid }) {
			greedy = append(greedy, c)
		}
	}
	other, _ := connect(l, 1)
	if len(greedy) != 12 || !other.Admit(8, always) {
		t.Fatalf("one account has %d connections, and another: stranger %t", len(greedy), other.Stranger())
	}
	valid = false
	r.CloseInvalid()
	if open(greedy[0]) || !open(other) || r.Admitted() != 1 {
		t.Errorf("%d are left", r.Admitted())
	}
}

func TestAccountsThatTakeAllTheyCanInTurnLeaveAConnectionForAnother(t *testing.T) {
	places := NewRegistry(Limits{Admitted: 2048}).places
	for key := range uint32(64) {
		held := new(places.For(quota.OfKey(key + 1)))
		if !held.Grow(1) {
			t.Fatalf("%d keys leave no connection", key)
		}
		for held.Grow(1) {
		}
	}
}

func TestAHandshakeOutlastsAFloodFromItsOwnAddress(t *testing.T) {
	const helloBytes = 300
	flood := func(bytesEach int) error {
		l := NewRegistry(Limits{Admitted: 8, Strangers: 8}).Listen(&pipes{})
		caller, _ := connect(l, 1)
		caller.Spend(helloBytes)
		for range 100 {
			c, _ := connect(l, 1)
			if c.Spend(bytesEach); !open(c) {
				t.Fatal("a new connection was closed at once")
			}
		}
		return caller.Life.Err()
	}
	if flood(0) != nil {
		t.Error("idle connections have ended the handshake")
	}
	xfail.Known(t, "a flood of handshakes ends one from its own address", flood(helloBytes))
}
