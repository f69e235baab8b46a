package catalog

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// A copy that fills its disk is called off and deleted, and the disk then seems to have room for it again.
// So a node that has failed one in that way gets no other for a while, unless its disk is enlarged. The rest doubles each time.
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
	return disk.GetState() != api.Disk_OK || r.env.Now() < rest.until && disk.GetSizeBytes() <= rest.diskBytes
}
