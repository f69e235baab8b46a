package node

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/ledgerline/internal/frontend"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard/catalog/sizing"
	"github.com/ledgerline/ledgerline/internal/storage/kv/pebblekv"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/sys/memory"
)

// Config says who a node is, where it lives and what it may use.
//
// Zone, AcceptLoss, PeerProxy, CertsDir, Insecure and IndexRateLimit are off by default. Their flags, in internal/cli/node.go,
// say what each gains, why it is off, when to turn it on, and where the journal treats it.
type Config struct {
	// Name outlives the store: a node that returns under it with an empty directory replaces the old one.
	Name string
	Zone string
	Dir  string
	// IndexNode has it hold index shards and nothing else.
	IndexNode bool
	// RunDir holds the node's marker. The default is marker.DefaultDir.
	RunDir string
	// FS, unless nil, holds the log and the data in place of the real disk, for tests.
	FS vfs.FS

	// Listen and HTTP are the addresses to bind. Others reach them at Advertise
	// and AdvertiseHTTP, which by default are the same.
	Listen, HTTP             string
	Advertise, AdvertiseHTTP string
	// Peers are the founders' gRPC addresses. With none, this node is the only founder.
	Peers []string
	// AcceptLoss names the loss without which a shard's only replica may go on.
	AcceptLoss string
	// PeerProxy is an HTTP CONNECT proxy for all connections to other nodes.
	PeerProxy string

	// CertsDir, unless empty, switches on TLS and credentials. Without it a node
	// listens only on loopback, unless Insecure is set.
	CertsDir string
	Insecure bool

	Cores, Lanes int
	MemoryBytes  int64

	// NoAutoReshard leaves the number of shards to operators, while this node leads the catalog.
	NoAutoReshard bool

	// For these, zero is a default.
	Sizing         sizing.Limits
	LogRetainBytes int64
	AwayAfter      time.Duration
	LongAbsence    time.Duration
	// AbsentAfter, unless 0, is how long a voter may be down before it is demoted.
	AbsentAfter time.Duration
	GiveUpWatch time.Duration
	// DiskPatience is how long reads must fail before the store may be set aside, or 0 for a minute.
	DiskPatience   time.Duration
	Silence        time.Duration
	ShedAfter      time.Duration
	LogSlow        time.Duration
	CommitInterval time.Duration
	CheckInterval  time.Duration
	IndexRateLimit int
	// BackupLoader, unless nil, lets the node take shares of a restore.
	BackupLoader frontend.BackupLoader
	// DiskReserveBytes is the free space below which writes are refused.
	DiskReserveBytes int64
	// SnapshotTableBytes is the size of the tables in which a snapshot is stored.
	SnapshotTableBytes int64
	// HotRate is how many changes a second make an index shard spread the value that causes them.
	HotRate int
	// HotReads is how many queries a second get an index value relays.
	HotReads int
	// ChangeLogBytes bounds each base shard's change log.
	ChangeLogBytes int64
	// RequestRetention is how long a write's result is kept under its request id.
	RequestRetention time.Duration

	Log *slog.Logger
	// Fatal is told when the disk fails, is full or is corrupt. It must not return.
	Fatal func(error)
	// ThreadsWait, unless nil, is told when reads begin to keep threads waiting for the disk, and when they no longer do.
	ThreadsWait func(bool)
}

func (c *Config) check() error {
	switch {
	case c.Name == "":
		return errors.New("a node needs a --name")
	case len(c.Name) > schema.MaxNameBytes:
		return fmt.Errorf("--name may have at most %d bytes", schema.MaxNameBytes)
	case c.Dir == "":
		return errors.New("a node needs a directory: give --dir")
	case c.Lanes < 1:
		return errors.New("--lanes must be at least 1")
	case c.MemoryBytes < memory.MinMemory:
		return fmt.Errorf("--memory must be at least %d MiB", memory.MinMemory>>20)
	case c.LogRetainBytes < 0 || c.SnapshotTableBytes < 0 || c.AwayAfter < 0 || c.Silence < 0 || c.CheckInterval < 0 || c.ShedAfter < 0 || c.CommitInterval < 0 || c.IndexRateLimit < 0 || c.HotRate < 0 || c.HotReads < 0 || c.ChangeLogBytes < 0 || c.RequestRetention < 0,
		c.GiveUpWatch < 0 || c.DiskReserveBytes < 0 || c.LongAbsence < 0 || c.AbsentAfter < 0 || c.LogSlow < 0 ||
			c.Sizing.Bytes < 0 || c.Sizing.Load < 0 || c.Sizing.SplitAfter < 0 || c.Sizing.MergeAfter < 0:
		return errors.New("sizes, times and rates cannot be negative")
	case c.LogRetainBytes != 0 && c.LogRetainBytes < raftlog.MinRetainBytes:
		return fmt.Errorf("--log-retain must be at least %d KiB; a size without a unit is in bytes", raftlog.MinRetainBytes>>10)
	case pebblekv.OpenFileLimit() < pebblekv.MinOpenFiles:
		return fmt.Errorf("a node needs at least %d open files, and may have %d; raise that with `ulimit -n` or LimitNOFILE",
			pebblekv.MinOpenFiles, pebblekv.OpenFileLimit())
	}
	for _, address := range c.Peers {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("--peers: %w", err)
		}
	}
	return nil
}

// port is a bound address, and the one by which others reach it.
type port struct {
	net.Listener
	advertised string
}

// listen binds an address. If that is every interface, and nothing else is
// advertised, others are told to use the host.
func (c *Config) listen(flag, address, advertised, host string) (port, error) {
	l, err := net.Listen("tcp", address)
	if err != nil {
		return port{}, fmt.Errorf("%w; stop what holds the port, or choose another with --%s", err, flag)
	}
	bound := l.Addr().(*net.TCPAddr)
	if !bound.IP.IsLoopback() && c.CertsDir == "" && !c.Insecure {
		_ = l.Close()
		return port{}, fmt.Errorf("--%s %s would let anyone on the network read and write everything; "+
			"give --certs (see `ledgerline certs`), or accept that with --insecure", flag, address)
	}
	if advertised == "" {
		if !bound.IP.IsUnspecified() {
			host, _, _ = net.SplitHostPort(address)
		}
		advertised = net.JoinHostPort(host, fmt.Sprint(bound.Port))
	}
	return port{l, advertised}, nil
}
