package snapshot

import (
	"bytes"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/sys/failpoint"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Receiver takes one replica's snapshots, one at a time.
type Receiver struct {
	site     *Site
	incoming *incoming
}

type incoming struct {
	id       uint64
	from     api.ReplicaID
	space    uint64
	filler   kv.Filler
	position []byte // the value of the PositionKey
	sequence uint64 // of the next chunk
	heardAt  time.Duration
	writing  bool
	whole    bool
}

// NewReceiver makes a receiver that has been sent nothing yet.
func NewReceiver(site *Site) *Receiver { return &Receiver{site: site} }

// Receive writes a chunk, and then calls ack. Before it acknowledges the last one it calls offer,
// with the state's position. Unless offer calls Take, the snapshot is thrown away.
func (r *Receiver) Receive(chunk *wire.SnapshotChunk, ack func(*wire.SnapshotAck), offer func(position []byte)) {
	if chunk.Sequence == 0 && (r.incoming == nil || r.incoming.id != chunk.Transfer) {
		r.Abandon()
		space := r.site.NewSpace()
		r.incoming = &incoming{id: chunk.Transfer, from: chunk.From, space: space, filler: r.site.Engine.Fill(space)}
	}
	answer := &wire.SnapshotAck{Transfer: chunk.Transfer, Sequence: chunk.Sequence}
	switch in := r.incoming; {
	case in == nil || in.id != chunk.Transfer:
		answer.Refused = true
		ack(answer)
	case chunk.Sequence < in.sequence:
		ack(answer)
	case in.writing, !r.site.HasRoom():
		// The sender repeats the chunk, and in the end gives up.
	default:
		r.write(in, chunk, func() {
			if chunk.Last {
				failpoint.Hit("snapshot-staged")
				offer(in.position)
				r.Abandon()
			}
			ack(answer)
		})
	}
}

// write holds the position back until all else is durable, for that is what makes a space pass for a state.
func (r *Receiver) write(in *incoming, chunk *wire.SnapshotChunk, done func()) {
	in.writing, in.heardAt = true, r.site.Lane.Now()
	r.site.Lane.Offload(func() {
		for i, key := range chunk.Keys {
			if bytes.Equal(key, r.site.PositionKey) {
				in.position = bytes.Clone(chunk.Values[i])
			} else {
				in.filler.Add(key, chunk.Values[i])
			}
		}
		if chunk.Last {
			in.filler.Flush()
			in.filler.Add(r.site.PositionKey, in.position)
			in.filler.Flush()
		}
	}, func() {
		in.writing, in.whole = false, chunk.Last
		if r.incoming != in {
			r.discard(in)
			return
		}
		in.sequence++
		done()
	})
}

// Take returns the space of the snapshot that is being offered. It is the caller's from then on.
func (r *Receiver) Take() (space uint64) {
	in := r.incoming
	invariant.Check(in.whole, "only a whole snapshot is installed")
	r.incoming = nil
	in.filler.Close()
	return in.space
}

// From returns the replica whose snapshot is coming in, or 0.
func (r *Receiver) From() api.ReplicaID {
	if r.incoming == nil {
		return 0
	}
	return r.incoming.from
}

// Tick gives up on a sender that has fallen silent.
func (r *Receiver) Tick(now time.Duration) {
	if in := r.incoming; in != nil && !in.writing && now-in.heardAt > chunkTimeout {
		r.Abandon()
	}
}

// Abandon throws away what has come so far. If a write is under way, its end does that.
func (r *Receiver) Abandon() {
	in := r.incoming
	r.incoming = nil
	if in != nil && !in.writing {
		r.discard(in)
	}
}

func (r *Receiver) discard(in *incoming) {
	r.site.Lane.Offload(in.filler.Close, func() { r.site.DropSpace(in.space) })
}
