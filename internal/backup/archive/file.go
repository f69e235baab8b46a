package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"runtime"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup/store"
)

// Kind says what a file holds.
type Kind string

// The kinds of file.
const (
	Records Kind = "records"
	Changes Kind = "changes"
	List    Kind = "list"
)

// File describes one file.
type File struct {
	Name   string `json:"name"`
	Kind   Kind   `json:"kind"`
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
	// Rows counts its records or changes, which take RawBytes before compression.
	Rows     int64 `json:"rows,omitempty"`
	RawBytes int64 `json:"raw_bytes,omitempty"`
	// FirstUs and LastUs are the times of its earliest and its latest change.
	FirstUs    int64   `json:"first_us,omitempty"`
	LastUs     int64   `json:"last_us,omitempty"`
	MaxVersion api.LSN `json:"max_version,omitempty"`
}

const (
	// maxRawBytes is far beyond a file of the usual size that ends with the largest transaction.
	maxRawBytes = 2 << 30
	// decoderSlack lets the decoder copy whole words up to the end.
	decoderSlack = 64
)

// The options are right, so neither can fail.
var (
	encoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false))
		return e
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))
		return d
	})
)

func checksum(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

// fileName matches the names that put gives.
var fileName = regexp.MustCompile(`^[^/]+/(records|changes|list)-[A-Z2-7]{26,}\.(zst|json)$`)

// put gives the file a name that is never used again, so that a prune cannot delete a new file in place of an old one.
func (f *File) put(ctx context.Context, s store.Store, table string, data []byte) error {
	suffix := "zst"
	if f.Kind == List {
		suffix = "json"
	}
	f.Bytes, f.SHA256 = int64(len(data)), checksum(data)
	f.Name = fmt.Sprintf("table-%.200s/%s-%s.%s", table, f.Kind, rand.Text(), suffix)
	return s.Put(ctx, f.Name, data)
}

func (f *File) get(ctx context.Context, s store.Store) ([]byte, error) {
	switch data, err := get(ctx, s, f.Name, f.Bytes); {
	case err != nil:
		return nil, err
	case int64(len(data)) != f.Bytes:
		return nil, damaged(s, f.Name, fmt.Sprintf("it has %d bytes instead of %d", len(data), f.Bytes))
	case checksum(data) != f.SHA256:
		return nil, damaged(s, f.Name, "its checksum is wrong")
	default:
		return data, nil
	}
}

// Read returns a file's records or changes, or a *Damage.
func (f *File) Read(ctx context.Context, s store.Store) ([]*api.Change, error) {
	data, err := f.get(ctx, s)
	if err != nil {
		return nil, err
	}
	var content api.ChangesReply
	if f.RawBytes < 0 || f.RawBytes > maxRawBytes {
		return nil, damaged(s, f.Name, "the manifest gives it an impossible size")
	}
	if data, err = decoder().DecodeAll(data, make([]byte, 0, f.RawBytes+decoderSlack)); err == nil {
		err = content.UnmarshalVTUnsafe(data)
	}
	if err != nil || int64(len(content.Changes)) != f.Rows {
		return nil, damaged(s, f.Name, "it does not hold what the manifest says")
	}
	return content.Changes, nil
}

// Buffer is a file in the making.
type Buffer struct {
	file File
	raw  []byte
}

// Size returns its bytes before compression.
func (b *Buffer) Size() int { return len(b.raw) }

// Add takes a record or a change.
func (b *Buffer) Add(c *api.Change) {
	const changesField = 1
	size := c.SizeVT()
	b.raw = protowire.AppendVarint(protowire.AppendTag(b.raw, changesField, protowire.BytesType), uint64(size))
	b.raw = slices.Grow(b.raw, size)[:len(b.raw)+size]
	_, _ = c.MarshalToSizedBufferVT(b.raw) // It cannot fail.
	b.count(File{Rows: 1, FirstUs: c.TimeUs, LastUs: c.TimeUs, MaxVersion: c.Version})
}

// Append takes all that another buffer has.
func (b *Buffer) Append(other *Buffer) {
	if other.Size() > 0 {
		b.raw = append(b.raw, other.raw...)
		b.count(other.file)
	}
}

func (b *Buffer) count(more File) {
	f := &b.file
	f.Rows, f.MaxVersion = f.Rows+more.Rows, max(f.MaxVersion, more.MaxVersion)
	f.FirstUs, f.LastUs = min(cmp.Or(f.FirstUs, more.FirstUs), more.FirstUs), max(f.LastUs, more.LastUs)
}

// Write stores the buffer, and leaves it as it is.
func (b *Buffer) Write(ctx context.Context, s store.Store, table string, kind Kind) (File, error) {
	f := b.file
	f.Kind, f.RawBytes = kind, int64(len(b.raw))
	err := f.put(ctx, s, table, encoder().EncodeAll(b.raw, nil))
	return f, err
}

// Verify reads every file of a backup, and returns an error that names each one that is damaged. It calls progress for
// each file, from any goroutine.
func (m *Manifest) Verify(ctx context.Context, s store.Store, progress func(done, total int64)) error {
	var files []File
	faults := []error{m.Complete(s)}
	var done, total int64
	for _, c := range m.Copies {
		all, err := c.AllFiles(ctx, s)
		files, faults = append(files, all...), append(faults, err)
	}
	for _, f := range files {
		total += f.Bytes
	}
	var mu sync.Mutex
	var readers errgroup.Group
	readers.SetLimit(2 * runtime.GOMAXPROCS(0))
	for _, f := range files {
		readers.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			_, err := f.Read(ctx, s)
			mu.Lock()
			defer mu.Unlock()
			faults, done = append(faults, err), done+f.Bytes
			progress(done, total)
			return nil
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	return errors.Join(faults...)
}
