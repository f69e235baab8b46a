package catalog

import (
	"maps"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// A copy that fills its disk is called off and deleted, and the disk then seems to have room for it again.
// So a node that has failed one in that way gets no other for a while, unless its disk is enlarged. The rest doubles
// each time.
const minCopyRest, maxCopyRest = 15 * time.Second, 10 * time.Minute

type copyRest struct {
	length, until time.Duration
	diskBytes     uint64
}

// restIfFull is told of a node whose new replica is given up.
func (r *roll) restIfFull(node api.NodeID) {
	disk, rest, now := r.heard[node].Disk, &r.contact(node).rest, r.env.Now()
	if disk.GetState() != api.Disk_OK && now >= rest.until {
		length := min(max(2*rest.length, minCopyRest), maxCopyRest)
		*rest = copyRest{length: length, until: now + length, diskBytes: disk.SizeBytes}
	}
}

// lacksRoom reports whether no replica should be copied to a node.
func (r *roll) lacksRoom(node api.NodeID) bool {
	disk, rest := r.heard[node].Disk, r.contact(node).rest
	return disk.GetState() != api.Disk_OK || r.env.Now() < r.contact(node).relief.sparedUntil ||
		r.env.Now() < rest.until && disk.GetSizeBytes() <= rest.diskBytes || r.contact(node).sickness.spared
}

// A node whose disk is full takes no entries, so each of its shards is one failure from a standstill. If that lasts as
// long as a node may be silent, its replicas are moved like those of one that is away. They stay where no other node
// has room, and no further ones go once it has room again.

// relief is how far that has got for one node.
type relief struct {
	full      bool
	fullSince time.Duration
	// begun says that its replicas are being moved.
	begun bool
	// Balance would bring them straight back, so it gets none before sparedUntil, unless it has plenty of room.
	sparedUntil time.Duration
}

const spareFor = time.Hour

// watchDisks notes which nodes are to be relieved, given how long a disk may be full.
func (r *roll) watchDisks(view *topology.View, patience time.Duration) {
	for _, n := range view.Nodes() {
		disk, relief, now := r.heard[n.Id].Disk, &r.contact(n.Id).relief, r.env.Now()
		switch {
		case !r.heard.up(n.Id): // That does not make room.
		case disk.GetState() == api.Disk_OK:
			relief.full, relief.begun = false, false
			if disk.GetFreeBytes() >= disk.GetReserveBytes()+disk.GetSizeBytes()/4 {
				relief.sparedUntil = 0
			}
		case !relief.full:
			relief.full, relief.fullSince = true, now
		case relief.begun:
			relief.sparedUntil = now + spareFor
		case now-relief.fullSince >= patience:
			relief.begun = true
			r.env.Log().Warn("node's disk stays full; moving replicas elsewhere until it has room", "name", n.Name)
		}
	}
}

// withoutRelieved takes those nodes out of a pool, and those that stay sick, so that placement empties them.
// That is only for moves. A new shard may have no other node to make up its number, and must then wait for room.
func (r *roll) withoutRelieved(p pool) pool {
	p.nodes = maps.Clone(p.nodes)
	maps.DeleteFunc(p.nodes, func(node api.NodeID, _ bool) bool {
		return r.contact(node).relief.begun || r.contact(node).sickness.emptying()
	})
	return p
}
