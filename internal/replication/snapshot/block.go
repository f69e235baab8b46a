package snapshot

import (
	"bytes"
	"crypto/sha256"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A block is a range of keys, with a kv.Table of all that a state has in it.

const (
	// A chunk that is compared is cut into so many blocks, one for each bit of the answer. They are small,
	// because under random writes a large one would nearly always differ.
	blocksPerChunk = 64
	// Clients choose what records hold, so the digest has to be one whose collisions nobody can find.
	digestBytes = 16
)

func digest(pairs []byte) []byte {
	sum := sha256.Sum256(pairs)
	return sum[:digestBytes]
}

// endOf returns the key before which a block ends, or nil if it runs to the end of the space.
func endOf(b *wire.SnapshotBlock) []byte {
	if len(b.End) == 0 {
		return nil
	}
	return b.End
}

// digestsOf returns the blocks with digests in place of their pairs.
func digestsOf(blocks []*wire.SnapshotBlock) []*wire.SnapshotBlock {
	digests := make([]*wire.SnapshotBlock, len(blocks))
	for i, b := range blocks {
		digests[i] = &wire.SnapshotBlock{Start: b.Start, End: b.End, Digest: digest(b.Pairs)}
	}
	return digests
}

// compare returns a bit for each of some adjoining blocks whose digest is not that of what a space holds there.
func compare(held kv.Reader, blocks []*wire.SnapshotBlock) (differing uint64) {
	var pair kv.Table
	at, hash := 0, sha256.New()
	endBlock := func() {
		if !bytes.Equal(hash.Sum(pair[:0])[:digestBytes], blocks[at].Digest) {
			differing |= 1 << at
		}
		hash.Reset()
		at++
	}
	held.Scan(blocks[0].Start, endOf(blocks[len(blocks)-1]), false, func(key, value []byte) bool {
		for at < len(blocks)-1 && bytes.Compare(key, blocks[at].End) >= 0 {
			endBlock()
		}
		pair = pair[:0].With(key, value)
		hash.Write(pair)
		return true
	})
	for at < len(blocks) {
		endBlock()
	}
	return differing
}

// replace puts a block in the place of what a space held in its range, if it held anything. It returns the block's last key.
func replace(filler kv.Filler, held kv.Reader, b *wire.SnapshotBlock) (last []byte) {
	pairs := kv.Table(b.Pairs)
	addThrough := func(limit []byte) {
		for len(pairs) > 0 {
			key, value, rest := pairs.First()
			if limit != nil && bytes.Compare(key, limit) > 0 {
				return
			}
			filler.Add(key, value)
			last, pairs = key, rest
		}
	}
	if held != nil {
		held.Scan(b.Start, endOf(b), false, func(key, _ []byte) bool {
			if addThrough(key); !bytes.Equal(key, last) {
				filler.Add(key, nil)
			}
			return true
		})
	}
	addThrough(nil)
	return last
}
