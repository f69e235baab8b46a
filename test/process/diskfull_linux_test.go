package process

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/local/localtest"
	"github.com/ledgerline/ledgerline/internal/sys/needs"
)

// binaryVariable names the built command to a test that runs in a mount namespace of its own.
const binaryVariable = "LEDGERLINE_TEST_BINARY"

// onSmallDisks starts a node on a tmpfs of each size, in MiB. To mount those the test runs
// itself again in namespaces of its own. In the outer run, the result is nil.
func onSmallDisks(t *testing.T, sizes ...int) *local.Cluster {
	binary := os.Getenv(binaryVariable)
	if binary == "" {
		t.Parallel()
		inner := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
		inner.Env = append(os.Environ(), binaryVariable+"="+localtest.PlainBinary(t))
		inner.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
			GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		}
		output, err := inner.CombinedOutput()
		switch {
		case inner.ProcessState == nil, err == nil && strings.Contains(string(output), "--- SKIP"):
			needs.Met(t, "the right to mount a small disk", errors.Join(err, errors.New(string(output))))
		case err != nil:
			t.Fatalf("%v\n%s", err, output)
		}
		return nil
	}
	dir := t.TempDir()
	for i, size := range sizes {
		disk := filepath.Join(dir, fmt.Sprint("n", i+1))
		must(t, os.Mkdir(disk, 0o700))
		needs.Met(t, "the right to mount a small disk", syscall.Mount("none", disk, "tmpfs", 0, fmt.Sprintf("size=%dm", size)))
		t.Cleanup(func() { must(t, syscall.Unmount(disk, syscall.MNT_DETACH)) })
	}
	return localtest.Start(t, local.Config{
		Binary: binary, Dir: dir, Nodes: len(sizes),
		Args: func(int) []string { return []string{"--memory", "256MiB", "--log-retain", "16MiB"} },
	})
}

type blob struct {
	ID    int    `json:"id"`
	Bytes []byte `json:"bytes"`
}

func putBlob(t *testing.T, c *client.Client, table string, id int) error {
	noise := make([]byte, 100<<10)
	rand.Read(noise)
	_, err := c.Table(table).Put(t.Context(), blob{id, noise})
	return err
}

// fillUp writes the records from an id on until a full disk refuses one, and returns that one's id.
func fillUp(t *testing.T, c *client.Client, table string, id int) int {
	t.Helper()
	for {
		switch err := putBlob(t, c, table, id); {
		case err == nil:
			id++
		case !errors.Is(err, client.ErrOverloaded):
			t.Fatal(err)
		case strings.Contains(err.Error(), "is full"):
			return id
		}
	}
}

func freeBytes(t *testing.T, dir string) int64 {
	var fs syscall.Statfs_t
	must(t, syscall.Statfs(dir, &fs))
	return int64(fs.Bavail) * fs.Bsize //nolint:gosec // It is a small disk.
}

func wantAllRunning(t *testing.T, cluster *local.Cluster) {
	t.Helper()
	for i, n := range cluster.Nodes() {
		if !cluster.Running(i) {
			t.Fatalf("%s has stopped", n.Name)
		}
	}
}

func TestDisksThatFillTogetherRefuseWritesAndRecoverByDeletes(t *testing.T) {
	cluster := onSmallDisks(t, 200, 200, 200)
	if cluster == nil {
		return
	}
	c := connect(t, cluster)
	fill(t, c, "blobs", 0)
	count := fillUp(t, c, "blobs", 0)
	eventually(t, "status to tell of it", func() bool {
		count = fillUp(t, c, "blobs", count) // A compaction that was under way may have given some space back.
		return slices.ContainsFunc(status(t, c).Problems, func(p string) bool { return strings.Contains(p, "Out of disk space") })
	})
	check(t, c, "blobs", count)
	if _, err := c.Table("blobs").Get(t.Context(), row{ID: count}, &row{}); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("reading the write that was refused: %v", err)
	}

	for id := count / 2; id < count; id++ {
		_, err := c.Table("blobs").Delete(t.Context(), row{ID: id})
		must(t, err)
	}
	for id := count / 2; id < count*3/4; id++ {
		eventually(t, "room for a write", func() bool { return putBlob(t, c, "blobs", id) == nil })
	}
	check(t, c, "blobs", count*3/4)
	wantAllRunning(t, cluster)
}

func TestNodesStartOnDisksThatSomethingElseHasFilledAndADropFreesThem(t *testing.T) {
	cluster := onSmallDisks(t, 200, 200, 200)
	if cluster == nil {
		return
	}
	c := connect(t, cluster)
	fill(t, c, "records", 20)
	fill(t, c, "blobs", 0)
	for id := range 600 {
		eventually(t, "a write", func() bool { return putBlob(t, c, "blobs", id) == nil })
	}
	// Two are down while it happens, and one is not.
	cluster.Kill(0)
	cluster.Kill(1)
	for _, n := range cluster.Nodes() {
		err := os.WriteFile(filepath.Join(n.Dir, "stray"), make([]byte, freeBytes(t, n.Dir)), 0o600)
		if err != nil && !errors.Is(err, syscall.ENOSPC) {
			t.Fatal(err)
		}
	}
	restart(t, cluster, 0, 1)
	check(t, c, "records", 20)
	check(t, c, "blobs", 600)
	fillUp(t, c, "records", 20)

	must(t, c.Table("blobs").Drop(t.Context()))
	eventually(t, "room for a write", func() bool { return putBlob(t, c, "records", 20) == nil })
	wantAllRunning(t, cluster)
}

func TestTheOthersGoOnWithoutOneFullDisk(t *testing.T) {
	cluster := onSmallDisks(t, 1000, 1000, 100)
	if cluster == nil {
		return
	}
	c, small := connect(t, cluster), cluster.Nodes()[2]
	must(t, c.Table("blobs").Create(t.Context(), client.TableSpec{Key: []string{"id"}, Shards: 3}))
	shards := awaitHealth(t, c, 3).Shards[1:]
	if led := func(s *api.ShardStatus) bool { return s.Leader == 3 }; !slices.ContainsFunc(shards, led) || len(slices.DeleteFunc(shards, led)) == 0 {
		t.Fatal("the small node must lead a shard, and follow another")
	}
	count := 0
	for ; count < 1200; count++ { // These do not fit, and none of them may kill it.
		eventually(t, "a write", func() bool {
			err := putBlob(t, c, "blobs", count)
			if err != nil && !errors.Is(err, client.ErrOverloaded) {
				t.Fatal(err)
			}
			return err == nil
		})
	}
	wantAllRunning(t, cluster)

	// With room it catches up unaided, and then makes a majority.
	must(t, syscall.Mount("none", small.Dir, "tmpfs", syscall.MS_REMOUNT, "size=1000m"))
	awaitHealth(t, c, 3)
	cluster.Kill(0)
	check(t, c, "blobs", count)
}

func TestADropGivesItsSpaceBackOnAQuietNode(t *testing.T) {
	cluster := onSmallDisks(t, 1000)
	if cluster == nil {
		return
	}
	c, dir := connect(t, cluster), cluster.Nodes()[0].Dir
	fill(t, c, "records", 20)
	fill(t, c, "blobs", 0)
	for id := range 600 {
		eventually(t, "a write", func() bool { return putBlob(t, c, "blobs", id) == nil })
	}
	must(t, c.Table("blobs").Drop(t.Context()))
	eventually(t, "the engine's files to go", func() bool {
		var size int64
		tables, _ := filepath.Glob(filepath.Join(dir, "data", "*.sst"))
		for _, table := range tables {
			if info, err := os.Stat(table); err == nil {
				size += info.Size()
			}
		}
		return size < 5<<20
	})
	check(t, c, "records", 20)
}

// Another program takes whatever is free, and so the ballast's room too. Then it lets go.
func TestANodeGoesOnUnaidedOnceItsDiskHasRoomAgain(t *testing.T) {
	cluster := onSmallDisks(t, 200)
	if cluster == nil {
		return
	}
	c, n := connect(t, cluster), cluster.Nodes()[0]
	fill(t, c, "records", 20)
	cluster.Kill(0)
	must(t, os.RemoveAll(filepath.Join(n.Dir, "BALLAST")))
	stray := filepath.Join(n.Dir, "stray")
	if err := os.WriteFile(stray, make([]byte, freeBytes(t, n.Dir)+1), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	started := make(chan error, 1)
	go func() { started <- cluster.Restart(0) }()
	eventually(t, "the node to find no room", func() bool {
		log, _ := os.ReadFile(n.Log)
		return strings.Contains(string(log), "no space left on device")
	})
	must(t, os.Remove(stray))
	must(t, <-started)
	check(t, c, "records", 20)
}
