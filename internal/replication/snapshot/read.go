package snapshot

import (
	"bytes"
	"cmp"
	"sync"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// One goroutine reads a state more slowly than it can be sent, above all from the disk. And a scan for each chunk would
// end before the engine had begun to read ahead. So a batch of chunks is read by a few goroutines, each in one scan of a
// stretch of keys. The engine only guesses where those end, and a wrong guess costs only time.
// journal/storage/rebuild.md has the measurements.

// A stretch is worth a goroutine of its own if it has so many chunks.
const stretchChunks = 6

// A source is a state that is being read. While that is under way, only its goroutines may touch it.
type source struct {
	state kv.Snapshot
	// Chunks that begin below heldThrough are sent as digests.
	heldThrough []byte
	next        []byte // the first key not yet read
	// stride is how many bytes, by the engine's reckoning, lately made a stretch of the wanted size.
	stride int
}

// batch returns how many chunks each of the lane's transfers reads at a time. Each return to a busy lane costs about as much as one.
func (s *Site) batch() int {
	return max(s.ReadBytes/s.ChunkBytes/max(len(s.transfers), 1), window/2)
}

// read returns the next chunks, about so many. It runs off the lane.
func (src *source) read(s *Site, batch int) (chunks []*outgoing) {
	readers := max(min(s.Readers, batch/stretchChunks), 1)
	share := batch / readers
	src.stride = cmp.Or(src.stride, share*s.ChunkBytes)
	stretches := make([][]*outgoing, readers)
	var reading sync.WaitGroup
	for i, from := 0, src.next; ; i++ {
		var to []byte
		if i < readers-1 {
			to = src.state.KeyAfter(from, src.stride)
		}
		if to == nil {
			stretches[i], stretches = s.readChunks(src.state, from, nil, src.heldThrough, share), stretches[:i+1]
			break
		}
		into, start := &stretches[i], from
		reading.Go(func() { *into = s.readChunks(src.state, start, to, src.heldThrough, 2*share) })
		from = to
	}
	reading.Wait()

	for i, stretch := range stretches {
		if !bytes.Equal(stretch[0].Blocks[0].Start, src.next) {
			break // The one before was too long to be read to its end.
		}
		if i < len(stretches)-1 {
			src.stride = min(max(src.stride*2*share/(share+len(stretch)), s.ChunkBytes/8), 4*share*s.ChunkBytes)
		}
		blocks := stretch[len(stretch)-1].Blocks
		chunks, src.next = append(chunks, stretch...), blocks[len(blocks)-1].End
	}
	return chunks
}

// readChunks returns a range of a state, or as much of it as fills so many chunks. They leave out the position.
func (s *Site) readChunks(state kv.Reader, from, to, heldThrough []byte, most int) (chunks []*outgoing) {
	var blocks []*wire.SnapshotBlock
	var pairs kv.Table
	begin, compared := 0, bytes.Compare(from, heldThrough) < 0
	endBlock := func(key []byte) {
		blocks = append(blocks, &wire.SnapshotBlock{Start: from, End: key, Pairs: pairs[begin:]})
		from, begin = key, len(pairs)
	}
	endChunk := func(key []byte) {
		endBlock(key)
		o := &outgoing{SnapshotChunk: &wire.SnapshotChunk{Blocks: blocks, Last: key == nil}, size: len(pairs)}
		if compared && !o.Last {
			o.withheld, o.Blocks = blocks, digestsOf(blocks)
		}
		chunks, blocks, pairs, begin, compared = append(chunks, o), nil, nil, 0, bytes.Compare(from, heldThrough) < 0
	}
	state.Scan(from, to, false, func(key, value []byte) bool {
		if len(pairs) >= s.ChunkBytes {
			if endChunk(bytes.Clone(key)); len(chunks) == most {
				return false
			}
		} else if compared && (len(pairs)-begin)*blocksPerChunk >= s.ChunkBytes {
			endBlock(bytes.Clone(key))
		}
		if pairs == nil {
			pairs = make(kv.Table, 0, s.ChunkBytes+s.ChunkBytes/32)
		}
		if !bytes.Equal(key, s.PositionKey) {
			pairs = pairs.With(key, value)
		}
		return true
	})
	if len(chunks) < most {
		endChunk(to)
	}
	return chunks
}
