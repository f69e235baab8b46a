package poller

import (
	"errors"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAPollReadsWhatAwaitHasFoundUnlessThatHasLeft(t *testing.T) {
	p := must(New())
	defer p.Close()
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	far, near := must(net.Dial("tcp", l.Addr().String())), Wrap(must(l.Accept()))
	defer far.Close()
	read := 0
	must(p.Serve(near, func() error {
		n, _ := near.Read(make([]byte, 8))
		read += n
		return ErrDrained
	}))
	p.Poll()
	arrives := func() {
		for must(far.Write([]byte{1})); !near.HasUnread(); {
			time.Sleep(time.Millisecond)
		}
		p.Await(time.Minute)
	}
	arrives()
	if p.Poll(); read != 1 {
		t.Fatalf("it has read %d bytes", read)
	}
	arrives()
	near.stop()
	if p.Poll(); read != 1 {
		t.Fatal("it has read a connection that was stopped")
	}
}

func TestEachInterruptEndsOneAwait(t *testing.T) {
	p := must(New())
	defer p.Close()
	// Readable would stay armed for the next round, and rightly tell of that one's interrupt. So the kernel is asked.
	rings := func() bool {
		for {
			if n, err := unix.Poll([]unix.PollFd{{Fd: int32(p.sockets), Events: unix.POLLIN}}, 0); !errors.Is(err, unix.EINTR) {
				return must(n, err) > 0
			}
		}
	}
	for range 3 {
		if p.Interrupt(); !rings() {
			t.Fatal("the bell does not ring")
		}
		p.Await(time.Hour)
		if p.Poll(); rings() {
			t.Fatal("the bell still rings")
		}
	}
}
