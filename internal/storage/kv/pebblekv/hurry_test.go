package pebblekv

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAHurriedEngineWritesLoadedRecordsOnlyOnce(t *testing.T) {
	t.Parallel()
	const spaces, flushes, rows, valueBytes = 4, 10, 300, 10_000
	e, err := Open(Config{FS: vfs.NewMem(), Dir: "data", MemoryBytes: 1 << 30})
	must(t, err)
	defer e.Close()
	e.HurryWhile(func() bool { return true })
	keyOf := func(n int) []byte { return binary.BigEndian.AppendUint32([]byte{'r'}, uint32(n)) }
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
	for flush := range flushes {
		for id := range uint64(spaces) {
			s := e.Space(id)
			s.Set([]byte("a"), []byte{byte(flush)})
			for n := flush * rows; n < (flush+1)*rows; n++ {
				_, _ = random.Read(value)
				s.Set(keyOf(n), append(value[:0], keyOf(n)...)[:valueBytes])
			}
			s.Set([]byte("z"), []byte{byte(flush)})
			s.Commit()
		}
		e.Flush()
	}
	m := e.db.Metrics()
	// Only the first flush does not know that the family is large.
	if low, all := int64(m.Levels[len(m.Levels)-1].TableBytesIngested), int64(spaces*flushes*rows*valueBytes); low < all*9/10 {
		t.Errorf("%d bytes of %d went straight to the last level", low, all)
	}
	for id := range uint64(spaces) {
		s, n := e.Space(id), 0
		s.Scan([]byte("r"), []byte("s"), false, func(key, value []byte) bool {
			n++
			return bytes.Equal(key, keyOf(n-1)) && bytes.HasPrefix(value, key)
		})
		if a, z := s.Get([]byte("a")), s.Get([]byte("z")); n != flushes*rows || a[0] != flushes-1 || z[0] != flushes-1 {
			t.Errorf("space %d has %d records, between %v and %v", id, n, a, z)
		}
	}
}
