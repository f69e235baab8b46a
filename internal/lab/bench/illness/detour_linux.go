package illness

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	deviceName     = "detour"
	maxPacketBytes = 1<<16 - 1
	// So many packets may wait, in the kernel and again here.
	maxPackets = 1 << 14
	// Each node connects from an address of its own in this range, and clients from none of them.
	nodeSources = "127.1.0.0/16"
)

func sourceOf(node int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 1, byte((node + 1) >> 8), byte(node + 1)})
}

// Isolated reports whether this process is in a new network namespace, where
// nothing is up yet. Only there may New change the routes.
func Isolated() bool {
	all, err := net.Interfaces()
	return err == nil && !slices.ContainsFunc(all, func(i net.Interface) bool { return i.Flags&net.FlagUp != 0 })
}

// Isolate runs this process's own command line again in a new network namespace, and waits for it.
func Isolate(ctx context.Context) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, self, os.Args[1:]...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Setpgid: true, Pdeathsig: syscall.SIGTERM}
	if os.Geteuid() != 0 {
		cmd.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		cmd.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		cmd.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	runtime.LockOSThread() // The child gets its signal when this thread ends.
	defer runtime.UnlockOSThread()
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("the run in its own network namespace: %w", err)
	}
	return nil
}

// detour is a TUN device. Routing rules send it an ill node's packets, which it
// hands back late or never, so that the kernel's own TCP has to cope.
type detour struct {
	device  *os.File
	illness atomic.Value // a name
	struck  atomic.Int64
	queue   chan packet
}

type packet struct {
	bytes []byte
	due   time.Time
}

func openDetour() (*detour, error) {
	if !Isolated() {
		return nil, errors.New("this process has no network namespace of its own")
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	if err := configure(fd); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return &detour{device: os.NewFile(uintptr(fd), deviceName), queue: make(chan packet, maxPackets)}, nil
}

func configure(fd int) error {
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return fmt.Errorf("make a TUN device: %w", err)
	}
	// The device must carry loopback addresses, and take back packets that this machine sent.
	for name, value := range map[string]string{
		deviceName + "/route_localnet": "1", deviceName + "/accept_local": "1", deviceName + "/rp_filter": "0", "all/rp_filter": "0",
	} {
		if err := os.WriteFile("/proc/sys/net/ipv4/conf/"+name, []byte(value), 0o644); err != nil {
			return err
		}
	}
	return ip(
		"link set lo up",
		fmt.Sprintf("link set %s mtu %d txqueuelen %d up", deviceName, maxPacketBytes, maxPackets),
		"route add default table 1 src 127.0.0.1 dev "+deviceName,
		// The rule for local addresses makes room for those of divert ahead of it.
		"rule add pref 2 lookup local",
		"rule del pref 0",
	)
}

func ip(commands ...string) error {
	cmd := exec.Command("ip", "-batch", "-")
	cmd.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("ip %q: %w: %s", commands, err, out)
	}
	return nil
}

// selectorsOf selects the packets that a node's illness harms.
func selectorsOf(name string, n Node) []string {
	source := sourceOf(n.Number).String()
	selectors := []string{"from " + source}
	if name == Cut {
		selectors = append(selectors, "to "+source)
	}
	for _, address := range n.Addresses {
		_, port, _ := strings.Cut(address, ":")
		if name == Cut {
			selectors = append(selectors, "to "+nodeSources+" ipproto tcp sport "+port, "from "+nodeSources+" ipproto tcp dport "+port)
		} else {
			selectors = append(selectors, "ipproto tcp sport "+port)
		}
	}
	return selectors
}

// selectorsAround selects the packets between some nodes, and all of their packets.
func selectorsAround(nodes []Node) (inside, all []string) {
	for _, n := range nodes {
		source := sourceOf(n.Number).String()
		all = append(all, "from "+source, "to "+source)
		for _, address := range n.Addresses {
			_, port, _ := strings.Cut(address, ":")
			all = append(all, "ipproto tcp sport "+port, "ipproto tcp dport "+port)
			for _, caller := range nodes {
				from := sourceOf(caller.Number).String()
				inside = append(inside, "to "+from+" ipproto tcp sport "+port, "from "+from+" ipproto tcp dport "+port)
			}
		}
	}
	return inside, all
}

// divert harms the packets that are selected and not spared, until the context ends. It returns how many it met.
func (d *detour) divert(ctx context.Context, name string, spared, selectors []string) (int64, error) {
	var add []string
	for _, selector := range spared {
		add = append(add, "rule add pref 1 iif lo "+selector+" lookup local")
	}
	for _, selector := range selectors {
		// "iif lo" means sent from here, so a packet that comes back from the detour does not take it again.
		add = append(add, "rule add pref 1 iif lo "+selector+" lookup 1")
	}
	d.illness.Store(name)
	d.struck.Store(0)
	if err := ip(add...); err != nil {
		return 0, err
	}
	<-ctx.Done()
	err := ip(slices.Concat(
		slices.Repeat([]string{"rule del pref 1 lookup 1"}, len(selectors)),
		slices.Repeat([]string{"rule del pref 1 lookup local"}, len(spared)),
	)...)
	return d.struck.Load(), err
}

// receive decides each packet's fate, until the device is closed.
func (d *detour) receive() {
	defer close(d.queue)
	buffer := make([]byte, maxPacketBytes)
	for {
		size, err := d.device.Read(buffer)
		if err != nil {
			return
		}
		if buffer[0]>>4 != 4 {
			continue // The kernel greets a new device in IPv6.
		}
		d.struck.Add(1)
		switch name := d.illness.Load(); {
		case name == Delay:
			d.queue <- packet{bytes.Clone(buffer[:size]), time.Now().Add(packetDelay)}
		case name == Loss && rand.Float64() >= lossShare:
			_, _ = d.device.Write(buffer[:size])
		}
	}
}

// deliver hands back the delayed packets, in order.
func (d *detour) deliver() {
	for p := range d.queue {
		time.Sleep(time.Until(p.due))
		_, _ = d.device.Write(p.bytes)
	}
}
