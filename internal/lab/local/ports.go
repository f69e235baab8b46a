package local

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
)

// Free ports are drawn from below the kernel's range for outgoing connections,
// so that none of those takes the port of a node that is down.
const (
	lowestFreePort  = 10000
	highestFreePort = 29998
	freePortTries   = 100
	fewestFreePorts = 2000
)

// endOfFreePorts takes the kernel's range as Linux shows it. One that leaves too few ports below it cannot be avoided.
func endOfFreePorts(outgoing string) int {
	var first int
	if _, err := fmt.Sscan(outgoing, &first); err != nil || first < lowestFreePort+fewestFreePorts {
		return highestFreePort
	}
	return min(first&^1, highestFreePort)
}

// ports gives each node two ports in a row, and keeps other local clusters off
// them, even while the node is down, by holding the UDP port of the same number.
type ports struct {
	file  string
	base  int   // node 0's port, or 0 if ports are drawn at random
	first []int // each node's gRPC port; HTTP has the next
	held  []io.Closer
}

// resume takes again the ports listed in a file, then enough for so many nodes.
func (p *ports) resume(file string, base, nodes int) error {
	p.file, p.base = file, base
	var earlier []int
	text, err := os.ReadFile(file)
	if err == nil {
		err = json.Unmarshal(text, &earlier)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w", file, err)
	}
	for _, port := range earlier {
		if err := p.take(port); err != nil {
			return fmt.Errorf("%w; is this directory's cluster, or one of its nodes, running already?", err)
		}
	}
	return p.grow(nodes)
}

func (p *ports) grow(nodes int) error {
	for len(p.first) < nodes {
		if err := p.takeNext(); err != nil {
			return err
		}
	}
	return writeJSON(p.file, p.first)
}

func (p *ports) takeNext() (err error) {
	if p.base != 0 {
		return p.take(p.base + 2*len(p.first))
	}
	outgoing, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // Other systems begin theirs above ours.
	end := endOfFreePorts(string(outgoing))
	for range freePortTries {
		if err = p.take(lowestFreePort + rand.IntN(end-lowestFreePort)&^1); err == nil {
			break
		}
	}
	return err
}

func (p *ports) take(first int) error {
	hold, err := net.ListenPacket("udp", loopback(first))
	if err != nil {
		return fmt.Errorf("port %d is taken: %w", first, err)
	}
	for port := first; port <= first+1; port++ {
		l, err := net.Listen("tcp", loopback(port))
		if err != nil {
			_ = hold.Close()
			return fmt.Errorf("port %d is taken: %w", port, err)
		}
		_ = l.Close()
	}
	p.first, p.held = append(p.first, first), append(p.held, hold)
	return nil
}

func (p *ports) release() {
	for _, hold := range p.held {
		_ = hold.Close()
	}
	p.held = nil
}

// FreeAddresses reserves loopback addresses for nodes that the caller runs itself.
func FreeAddresses(count int) (addresses []string, release func(), err error) {
	var p ports
	for i := range count {
		if err := p.takeNext(); err != nil {
			p.release()
			return nil, nil, err
		}
		addresses = append(addresses, loopback(p.first[i]))
	}
	return addresses, p.release, nil
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }
