package poller

import (
	"net"
	"testing"
	"time"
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
	for range 3 {
		p.Interrupt()
		p.Await(time.Hour)
		p.Poll()
		select {
		case <-p.Readable():
			t.Fatal("the bell still rings")
		case <-time.After(10 * time.Millisecond):
		}
	}
}
