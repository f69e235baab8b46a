package base

import (
	"bytes"
	"slices"

	"github.com/ledgerline/ledgerline/internal/wire"
)

// oversize is the last record that was by itself more than a read had room for. Large records are not cached, so without
// it a crowd of pages that begin together would each load the record, only to be told its size. It holds until the
// record is written. A follower has none, and a nil one knows nothing.
type oversize struct {
	key   []byte
	bytes int
}

// roomOf returns how many bytes of records a read can take, or 0 if it sets no limit.
func roomOf(read *wire.Read) int { return int(read.GetRecordBytes()) * len(read.GetKeys()) }

// overflows reports whether a read asks for the record, and has no room for it.
func (o *oversize) overflows(read *wire.Read) bool {
	if room := roomOf(read); o == nil || room == 0 || o.bytes <= room {
		return false
	}
	return slices.ContainsFunc(read.Keys, func(key []byte) bool { return bytes.Equal(key, o.key) })
}

func (o *oversize) note(key []byte, size int) {
	if o != nil {
		o.key, o.bytes = append(o.key[:0], key...), size
	}
}

func (o *oversize) forget(key []byte) {
	if o.bytes > 0 && bytes.Equal(key, o.key) {
		o.bytes = 0
	}
}
