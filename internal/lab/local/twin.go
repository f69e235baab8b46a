package local

import (
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/ledgerline/ledgerline/internal/storage/datadir"
)

// Twin is a second process under a node's name, on a copy of its disk and at another address.
type Twin struct {
	*process
	release func()
}

// Clone freezes a node and starts a twin of it, as an operator would who takes a hung machine for dead.
// The caller must remove the twin.
func (c *Cluster) Clone(i int) (*Twin, error) {
	c.Freeze(i)
	time.Sleep(50 * time.Millisecond) // A system call that is under way outlasts the signal.
	original := c.process(i).Node
	addresses, release, err := FreeAddresses(2)
	if err != nil {
		return nil, err
	}
	n := original
	n.GRPC, n.HTTP, n.Dir = addresses[0], addresses[1], original.Dir+".twin"
	n.Argv = append(slices.Clone(n.Argv), "--listen", n.GRPC, "--http", n.HTTP, "--dir", n.Dir)
	t := &Twin{release: release}
	if err = os.CopyFS(n.Dir, os.DirFS(original.Dir)); err == nil && datadir.Joined(n.Dir) {
		_, err = datadir.Adopt(n.Dir) // It then passes for a clone of the volume.
	}
	if err == nil {
		t.process, err = spawn(n, nil, nil, nil)
	}
	if err != nil {
		release()
		return nil, err
	}
	return t, nil
}

// Freeze suspends the twin.
func (t *Twin) Freeze() { t.signal(syscall.SIGSTOP) }

// Thaw lets it go on.
func (t *Twin) Thaw() { t.signal(syscall.SIGCONT) }

// Remove kills the twin, and deletes its disk.
func (t *Twin) Remove() error {
	t.end(syscall.SIGKILL)
	t.release()
	return os.RemoveAll(t.Dir)
}
