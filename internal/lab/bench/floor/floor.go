// Package floor makes bare TCP round trips, which no store can beat: a few
// bytes go to a process that only sends them back.
//
// That process is not a node and shares nothing with one. So the round trip
// waits for the network and the two machines, but for no node's work.
// On request it also tells how busy its machine is.
package floor

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/netutil"

	"github.com/ledgerline/ledgerline/internal/lab/bench/usage"
)

const (
	// A message is about as long as a lookup's request.
	messageBytes = 64
	timeout      = time.Second
	// Each machine has so many connections ready, so that a round trip seldom has to open one.
	minIdle, maxIdle = 4, 32
	// An echo serves at most so many connections at once.
	maxConnections = 4096
	// A message that begins with this byte is answered with the machine's counters.
	askCounters = 1
)

// Echo sends back what it gets, until the context ends. It first prints its address.
func Echo(ctx context.Context, address string, out io.Writer) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	fmt.Fprintln(out, listener.Addr())
	listener = netutil.LimitListener(listener, maxConnections)
	var served sync.WaitGroup
	defer served.Wait()
	serving, stop := context.WithCancel(ctx)
	defer stop()
	context.AfterFunc(serving, func() { _ = listener.Close() })
	for {
		conn, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		served.Go(func() { echo(serving, conn) })
	}
}

func echo(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	message := make([]byte, messageBytes)
	for {
		if _, err := io.ReadFull(conn, message); err != nil {
			return
		}
		if message[0] == askCounters {
			_, _ = binary.Encode(message, binary.BigEndian, usage.ThisMachine()) // They fit.
		}
		if _, err := conn.Write(message); err != nil {
			return
		}
	}
}

// Spawn starts a command that runs Echo and ends with its standard input, so
// that it cannot outlive this process.
func Spawn(argv ...string) (address string, stop func(), err error) {
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stderr = os.Stderr
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
		return "", nil, err
	}
	stop = func() {
		_ = in.Close()
		_ = cmd.Wait()
	}
	line, err := bufio.NewReader(out).ReadString('\n')
	if err != nil {
		stop()
		return "", nil, fmt.Errorf("the echo gave no address: %w", err)
	}
	return strings.TrimSpace(line), stop, nil
}

// Prober makes round trips to some echoes. It is safe for concurrent use.
type Prober struct{ machines []machine }

type machine struct {
	address string
	idle    chan net.Conn
}

// Dial connects to every echo.
func Dial(addresses []string) (*Prober, error) {
	p := &Prober{}
	for _, address := range addresses {
		m := machine{address, make(chan net.Conn, maxIdle)}
		p.machines = append(p.machines, m)
		for range minIdle {
			conn, err := net.DialTimeout("tcp", address, 10*timeout)
			if err != nil {
				p.Close()
				return nil, fmt.Errorf("reach the echo for the floor: %w", err)
			}
			m.idle <- conn
		}
	}
	return p, nil
}

// RoundTrip makes one to a random machine, on a connection that carries no other.
func (p *Prober) RoundTrip() error {
	return p.machines[rand.IntN(len(p.machines))].call(make([]byte, messageBytes))
}

// Machines returns a function for each echo, which reads its machine's counters. They are zero if it does not answer.
func (p *Prober) Machines() (readers []func() usage.Machine) {
	for _, m := range p.machines {
		readers = append(readers, m.counters)
	}
	return readers
}

func (m machine) counters() (counters usage.Machine) {
	message := make([]byte, messageBytes)
	if message[0] = askCounters; m.call(message) == nil {
		_, _ = binary.Decode(message, binary.BigEndian, &counters)
	}
	return counters
}

// call sends a message, and overwrites it with the answer.
func (m machine) call(message []byte) error {
	conn, err := m.take()
	if err != nil {
		return err
	}
	if err := exchange(conn, message); err != nil {
		return errors.Join(err, conn.Close())
	}
	select {
	case m.idle <- conn:
		return nil
	default:
		return conn.Close()
	}
}

func (m machine) take() (net.Conn, error) {
	select {
	case conn := <-m.idle:
		return conn, nil
	default:
		return net.DialTimeout("tcp", m.address, timeout)
	}
}

func exchange(conn net.Conn, message []byte) error {
	if err := conn.SetDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	if _, err := conn.Write(message); err != nil {
		return err
	}
	_, err := io.ReadFull(conn, message)
	return err
}

// Close must follow the last round trip.
func (p *Prober) Close() {
	for _, m := range p.machines {
		for len(m.idle) > 0 {
			_ = (<-m.idle).Close()
		}
	}
}
