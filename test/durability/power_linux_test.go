package durability

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/crashfs"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/storage/marker"
	"github.com/ledgerline/ledgerline/internal/sys/needs"
)

// -power-cuts tries more moments for a cut. The gain was not measured. It is off to keep CI short. Turn it on after changing how the log
// or the engine syncs. No journal entry treats the flag; journal/bugs/bug-failed-directory-sync-panics.md has a bug that the test found.
var powerCuts = flag.Int("power-cuts", 0, "how many more rounds, drawn at random, TestRealProcessesLosePower has")

// A moment is a kind of call to a disk, and how many of those may pass before the one that meets a fault.
type moment struct {
	pattern string
	most    int
}

var (
	inTheLog      = moment{`sync log/.*\.log$`, 200}
	inASegment    = moment{`rename log/.*\.log$|syncdir log$`, 4}
	inAReclaim    = moment{`\.first$|remove log/`, 4}
	inTheEndFile  = moment{`log\.end$`, 4}
	inATable      = moment{`\.sst$`, 20}
	inTheManifest = moment{`MANIFEST|syncdir data$`, 12}
	inAStart      = moment{`.`, 60}
	moments       = []moment{inTheLog, inASegment, inAReclaim, inTheEndFile, inATable, inTheManifest}
)

// A trap waits for a call to the disk of one of some nodes. That call gets the error, or, without one, all those disks lose power.
type trap struct {
	pattern *regexp.Regexp
	skip    int
	nodes   []int
	errno   syscall.Errno
	sprung  chan string
}

// A hall is a lab whose nodes keep their directories on disks that lose what was not synced.
type hall struct {
	lab
	cfg      local.Config
	all      []int
	dirs     []string
	disks    []*crashfs.Disk
	unmounts []func() error
	// keepNothing has the next cut keep nothing that was not synced, which is the surest way to miss a sync.
	keepNothing bool

	mu   sync.Mutex
	trap *trap
}

// newHall mounts the disks, and starts nothing.
func newHall(t *testing.T, nodes int) *hall {
	cfg := local.Config{Nodes: nodes, Dir: t.TempDir(), Binary: localtest.PlainBinary(t), Args: func(int) []string {
		return append([]string{"--cores", "2", "--memory", "512MiB", "--snapshot-table-size", "16KiB"}, smallLog...)
	}}
	h := &hall{lab: lab{ledger: &ledger{t: t}}, cfg: cfg}
	for i := range nodes {
		dir := filepath.Join(cfg.Dir, fmt.Sprint("n", i+1))
		must(t, os.Mkdir(dir, 0o700))
		disk := crashfs.New(func(call string) syscall.Errno { return h.fault(i, call) })
		unmount, err := disk.Mount(dir)
		needs.Met(t, "/dev/fuse and the right to mount", err)
		h.all, h.dirs, h.disks, h.unmounts = append(h.all, i), append(h.dirs, dir), append(h.disks, disk), append(h.unmounts, unmount)
		t.Cleanup(func() { must(t, h.unmounts[i]()) })
	}
	return h
}

// open starts the cluster, with a replica of each shard on every node.
func (h *hall) open() {
	t, nodes := h.t, len(h.all)
	h.Cluster = localtest.Start(t, h.cfg)
	h.ledger = newLedger(t, h.Addresses(), largeNote/2)
	h.options = []client.WriteOption{client.IfAbsent()} // So a retry that takes effect a second time fails.
	for _, table := range []string{"", "accounts"} {
		_, err := h.client.Alter(t.Context(), &api.AlterRequest{Change: &api.AlterRequest_SetReplicas{SetReplicas: &api.SetReplicas{Table: table, Replicas: uint32(nodes)}}})
		must(t, err)
	}
	h.awaitStatus(h.whole)
}

func (h *hall) whole(status *api.StatusReply) error {
	if slices.ContainsFunc(status.Shards, func(s *api.ShardStatus) bool { return len(s.Shard.Members) != len(h.all) }) {
		return fmt.Errorf("some shard has not got %d replicas", len(h.all))
	}
	return healthy(status)
}

func (h *hall) fault(node int, call string) syscall.Errno {
	h.mu.Lock()
	defer h.mu.Unlock()
	t := h.trap
	if t == nil || !slices.Contains(t.nodes, node) || !t.pattern.MatchString(call) {
		return 0
	}
	if t.skip--; t.skip >= 0 {
		return 0
	}
	h.trap = nil
	t.sprung <- fmt.Sprintf("%q of n%d", call, node+1)
	if t.errno == 0 {
		h.powerOff(t.nodes)
	}
	return t.errno
}

func (h *hall) powerOff(nodes []int) {
	for _, i := range nodes {
		h.disks[i].PowerOff()
	}
}

// spring sets a trap, does what leads to it, and returns once it has sprung.
func (h *hall) spring(at moment, nodes []int, errno syscall.Errno, lead func()) {
	h.t.Helper()
	t := &trap{regexp.MustCompile(at.pattern), rand.IntN(at.most), nodes, errno, make(chan string, 1)}
	h.mu.Lock()
	h.trap = t
	h.mu.Unlock()
	lead()
	// It is writes that lead to the call, so the wait is bounded by those, however slow the machine.
	const mostWrites = 5000
	for first, last := len(h.acknowledged()), 0; ; {
		select {
		case call := <-t.sprung:
			fault := errno.Error()
			if errno == 0 {
				fault = fmt.Sprint("a cut of ", nodes)
			}
			h.t.Logf("%s: %s at %s", time.Now().Format(time.TimeOnly), fault, call)
			return
		case <-time.After(waitTimeout):
			written := len(h.acknowledged()) - first
			if written == last || written > mostWrites {
				h.t.Fatalf("too few calls match %s, in %d writes", at.pattern, written)
			}
			last = written
		}
	}
}

// cut ends some nodes, and leaves their disks as a power cut may. The processors get a moment longer, in which to acknowledge anything that they should not.
func (h *hall) cut(nodes ...int) {
	h.t.Helper()
	h.powerOff(nodes)
	time.Sleep(100 * time.Millisecond)
	for _, i := range nodes {
		if h.Cluster != nil {
			h.Kill(i)
		}
		marker.Remove("", h.dirs[i]) // A machine's memory goes with its power.
		must(h.t, h.unmounts[i]())
		h.unmounts[i] = func() error { return nil }
		keep := [...]float64{0, 0, 0.5, 0.5, 0.9, 1}[rand.IntN(6)]
		if h.keepNothing {
			keep = 0
		}
		h.disks[i].PowerOn(rand.New(rand.NewPCG(rand.Uint64(), 0)), keep)
		unmount, err := h.disks[i].Mount(h.dirs[i])
		must(h.t, err)
		h.unmounts[i] = unmount
	}
}

func (h *hall) cutAt(at moment, nodes ...int) {
	h.spring(at, nodes, 0, func() {})
	h.cut(nodes...)
}

// restartIntoTrap starts nodes that may lose power before they listen.
func (h *hall) restartIntoTrap(nodes ...int) {
	var wg sync.WaitGroup
	for _, i := range nodes {
		wg.Go(func() { _ = h.Restart(i) })
	}
	wg.Wait()
}

func (h *hall) cutInTheNextStart() {
	h.cutAt(inTheLog, h.all...)
	h.spring(inAStart, h.all, 0, func() { h.restartIntoTrap(h.all...) })
	h.cut(h.all...)
}

// cutInASnapshot keeps a node away until the others' logs no longer reach back to it.
func (h *hall) cutInASnapshot() {
	away := h.some(1)
	h.kill(away...)
	h.write(3 << 20 / h.noteBytes)
	h.spring(moment{`filling`, 10}, away, 0, func() { h.restartIntoTrap(away...) })
	h.cut(h.all...)
}

// failAndCut has a call fail. The node starts again with the failed pages still in the cache, and writes on top of them until the power fails.
func (h *hall) failAndCut(at moment, errno syscall.Errno) {
	node := h.some(1)
	h.spring(at, node, errno, func() {})
	time.Sleep(100 * time.Millisecond) // It may stop, or go on.
	h.restart(node...)
	h.spring(moment{inTheLog.pattern, 10}, node, 0, func() {}) // Soon, or the log would no longer have those pages.
	h.cut(h.all...)
}

func (h *hall) some(count int) []int { return rand.Perm(len(h.all))[:count] }

// round does harm under load. Then every node must start, the cluster must heal unaided, and every acknowledged write must be there.
func (h *hall) round(harm func()) {
	h.t.Helper()
	stop := h.load(writePause)
	harm()
	h.restart(slices.DeleteFunc(slices.Clone(h.all), h.Running)...)
	h.awaitStatus(h.whole)
	stop()
	h.verify()
	// The other replicas would mend one that has lost what it had synced, and so hide the loss.
	for _, n := range h.Nodes() {
		log, err := os.ReadFile(n.Log)
		if found := signOfLoss.Find(log); found != nil || err != nil {
			h.t.Fatalf("%s has lost more than a power cut may take: %s (%v)", n.Name, found, err)
		}
	}
	if h.t.Failed() {
		h.t.FailNow()
	}
}

var signOfLoss = regexp.MustCompile(`.*(is damaged|lacks entries|gives up its state|has replaced this store|replicas differ).*`)

func TestRealProcessesLosePower(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes, " replicas"), func(t *testing.T) {
			t.Parallel()
			h := newHall(t, nodes)
			h.open()
			anyMoment := func() moment { return moments[rand.IntN(len(moments))] }
			h.keepNothing = true
			h.round(func() { h.cutAt(inTheLog, h.all...) })
			h.keepNothing = false
			harms := []func(){
				func() { h.cutAt(anyMoment(), h.all...) },
				func() { h.cutAt(anyMoment(), h.some(1+rand.IntN(nodes-1))...) },
				func() { h.failAndCut(inTheLog, syscall.EIO) },
				func() { h.failAndCut(anyMoment(), [...]syscall.Errno{syscall.EIO, syscall.ENOSPC}[rand.IntN(2)]) },
				h.cutInTheNextStart,
				h.cutInASnapshot,
			}
			for _, harm := range harms {
				h.round(harm)
			}
			for range *powerCuts {
				h.round(harms[rand.IntN(len(harms))])
			}
			for _, command := range []string{"index verify accounts by_email", "replicas verify"} {
				cli := exec.CommandContext(t.Context(), localtest.PlainBinary(t), append(strings.Fields(command), "--addr", h.Addresses()[0])...)
				if out, err := cli.CombinedOutput(); err != nil {
					t.Errorf("%s: %v\n%s", command, err, out)
				}
			}
		})
	}
}

func TestAClusterBeginsThoughThePowerFailsInItsFirstStart(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3)
	h.spring(moment{`.`, 150}, h.all, 0, func() {
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		defer cancel()
		if cluster, err := local.Start(ctx, h.cfg); err == nil {
			cluster.Stop()
		}
	})
	h.cut(h.all...)
	h.open()
	h.write(30)
	h.cut(h.all...)
	h.restart(h.all...)
	h.verify()
}
