package rollback

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// Each incarnation takes a rank above the one on its disk. A peer that has heard a later incarnation takes no stamps of an earlier
// one, and echoes the later rank, which proves a rollback. The node then starts again with a rank above that.
//
// A peer's own disk may be of a history that the cluster has abandoned, and have ranks from a time when the node's clock was ahead.
// So the ranks that it has only stored do not shut out all lower ones, but only themselves and those below them all.
// Even that can shut out a restored node, so one that knows the peer's history to be abandoned does not start again for its ranks.
//
// A copy that is started by mistake, and stopped again, has taken nothing from its original. So until it takes part it is a guest.
// Its stamps are echoed, so that it can meet challenges, but they replace nothing that is known of the original.
// Such an echo would hide a rollback, and a run cannot tell what earlier or lost runs have done. So the peer decides: no
// incarnation is its guest which it has heard, or would refuse.

// guestFlag is set in the rank that a guest sends.
const guestFlag = 1 << 63

// keptRanks bounds the ranks that are stored of a peer.
const keptRanks = 8

// lastSecond, in the year 2116, is the latest that counts, so that no clock brings a rank near guestFlag.
const lastSecond = guestFlag / 2 / int64(time.Second)

// NextRank returns the rank of an incarnation that follows one of some rank. Nothing rests on the time of day. It spares a
// restored disk, which has forgotten its later ranks, from being outranked and starting once more.
//
// So a rank is the time in nanoseconds. A clock that is behind the last rank adds its seconds to that instead. Of two incarnations
// that begin from one disk, the later is then still the higher, and an abandoned disk does not take it for the earlier.
func NextRank(last uint64, now time.Time) uint64 {
	seconds := uint64(min(max(now.Unix(), 0), lastSecond))
	return max(last+1+seconds, seconds*uint64(time.Second)+uint64(now.Nanosecond()))
}

// HighestRank returns the highest rank that the node is known to have had.
func (d *Detector) HighestRank() uint64 { return max(d.cfg.Rank, d.outrankedBy.Load()) }

// EchoesAnother reports whether what a peer has appended to a frame echoes another incarnation than this one.
func (d *Detector) EchoesAnother(b []byte) bool {
	return len(b) >= format6Bytes && readTrailer(b).echo.incarnation != uint32(d.cfg.Incarnation)
}

// outranks compares two incarnations that differ. Of two with one rank, the one that was heard first stands.
func outranks(heard, other uint64) bool { return heard != 0 && heard >= other }

// IsGuest reports whether a node's last frame was a guest's.
func (d *Detector) IsGuest(node api.NodeID) bool {
	p := d.peer(node)
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.guest != stamp{}
}

// admit hears a frame's stamp, unless that is of an incarnation which has been outranked.
func (p *peer) admit(t *trailer) bool {
	rank, same := t.rank&^guestFlag, t.stamp.incarnation == p.heard.incarnation
	if t.rank&guestFlag != 0 && !same && !p.ranks.refuses(rank) {
		p.guest = t.stamp
		return true
	}
	p.guest = stamp{}
	admitted := p.ranks.admit(rank, same)
	if admitted {
		p.hear(t.stamp)
	}
	return admitted
}

// ranks are those of one peer's incarnations.
type ranks struct {
	// heard has the highest ones, in rising order.
	heard []uint64
	// echoed is the last that this run has admitted, or the highest if it has refused one since.
	echoed uint64
}

// admit reports whether a stamp counts. It does if it is of the incarnation that was admitted last.
func (r *ranks) admit(rank uint64, same bool) bool {
	if !same && r.refuses(rank) {
		r.echoed = r.heard[len(r.heard)-1]
		return false
	}
	if r.echoed = rank; !same {
		r.add(rank)
	}
	return true
}

// refuses is for the rank of another incarnation than the one that was admitted last.
func (r *ranks) refuses(rank uint64) bool {
	return len(r.heard) > 0 && (outranks(r.echoed, rank) || rank < r.heard[0] || slices.Contains(r.heard, rank))
}

func (r *ranks) add(rank uint64) {
	if at, known := slices.BinarySearch(r.heard, rank); !known && rank != 0 {
		r.heard = slices.Insert(r.heard, at, rank)
		r.heard = r.heard[max(len(r.heard)-keptRanks, 0):]
	}
}
