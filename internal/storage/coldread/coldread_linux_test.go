package coldread

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/ledgerline/ledgerline/internal/sys/blocking"
)

// coldFile makes a file of random bytes, none of which is in the page cache.
func coldFile(t testing.TB, fs vfs.FS, size int) (vfs.File, []byte) {
	data, path := make([]byte, size), filepath.Join(t.TempDir(), "file")
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	f, err := fs.Open(path, vfs.RandomReadsOption)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.Close() })
	if err := errors.Join(f.Sync(), unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)); err != nil {
		t.Fatal(err)
	}
	return f, data
}

func TestReadsAreRightHoweverMuchOfThemIsCached(t *testing.T) {
	f, data := coldFile(t, FS, 2<<20)
	var readers sync.WaitGroup
	for range 8 {
		readers.Go(func() {
			for i := range 100 {
				at, got := rand.IntN(len(data)), make([]byte, rand.IntN(20_000))
				if i%10 == 0 {
					at = len(data) - rand.IntN(100)
					runtime.GC()
				}
				want := data[at:min(at+len(got), len(data))]
				n, err := f.ReadAt(got, int64(at))
				if !bytes.Equal(got[:n], want) || errors.Is(err, io.EOF) != (len(want) < len(got)) {
					t.Errorf("%d bytes at %d: got %d and %v, or the wrong ones", len(got), at, n, err)
				}
			}
		})
	}
	readers.Wait()
}

// Nothing but the try sets the disk to work, and nobody waits for it.
func TestATryAloneBringsABlockIntoThePageCache(t *testing.T) {
	f, data := coldFile(t, FS, 1<<20)
	const at = 300_001
	got := make([]byte, 9000)
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
		switch filled, fetching := blocking.TryReadAt(f.Fd(), got, at); {
		case filled && bytes.Equal(got, data[at:][:len(got)]):
			return
		case filled:
			t.Fatal("a try has read the wrong bytes")
		case !fetching:
			t.Skip("this file system cannot say what is cached")
		}
	}
	t.Error("the block has not come")
}

// BenchmarkReads has sixteen goroutines read blocks from the disk, and times how long another then waits for a
// processor. Use -cpu 2 -benchtime 8000x, which is what a node has to spare beside a compaction.
func BenchmarkReads(b *testing.B) {
	const readers, blockBytes = 16, 8 << 10
	for name, fs := range map[string]vfs.FS{"plain": vfs.Default, "yielding": FS} {
		b.Run(name, func(b *testing.B) {
			f, _ := coldFile(b, fs, b.N*blockBytes)
			blocks, waits := rand.Perm(b.N), make([]time.Duration, b.N)
			b.ResetTimer()
			var all sync.WaitGroup
			for first := range readers {
				all.Go(func() {
					block := make([]byte, blockBytes)
					for i := first; i < b.N; i += readers {
						began := time.Now()
						all.Go(func() { waits[i] = time.Since(began) })
						if _, err := f.ReadAt(block, int64(blocks[i]*blockBytes)); err != nil {
							b.Error(err)
						}
					}
				})
			}
			all.Wait()
			slices.Sort(waits)
			b.ReportMetric(float64(waits[b.N*99/100].Microseconds()), "p99-µs-for-a-processor")
		})
	}
}
