package base

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/cause"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A write takes room on every replica of its shard, and of each index shard that it changes.
// It is refused here, before anything is logged, if any of those shards cannot do without a replica whose disk is full.

// fullDiskTTL is how long an index shard's report of a full disk is taken to hold. It spans several fetches.
const fullDiskTTL = 2 * time.Second

// fullDisks is what a leader knows of the disks that its writes go to.
type fullDisks struct {
	leader *leader
	// own is the fullest of this shard's disks as of the last tick, or nil if all have room.
	own *wire.FullDisk
	// After indexesFullUntil, every index shard's report of a full disk has run out.
	indexesFullUntil time.Duration
}

// noRoom returns the refusal of a commit that some disk has no room for, or nil.
func (d *fullDisks) noRoom(c *wire.Commit) *api.Error {
	l := d.leader
	blocks := func(full *wire.FullDisk) bool {
		return full != nil && (c.Op != wire.Commit_DELETE || full.State == api.Disk_EXHAUSTED)
	}
	// A change feed keeps the record of a delete, which therefore takes room and frees none.
	if blocks(d.own) || d.own != nil && l.capturesOldRecords() {
		return d.refusal(d.own)
	}
	if l.term.Now() >= d.indexesFullUntil {
		return nil
	}
	for _, e := range c.Mutations {
		if full := d.ofIndexShard(e.Shard); blocks(full) {
			return d.refusal(full)
		}
	}
	return nil
}

func (d *fullDisks) hear(f *feed, full *wire.FullDisk) {
	f.fullDisk = full
	f.fullUntil = d.leader.term.Now() + fullDiskTTL
	if full != nil {
		d.indexesFullUntil = f.fullUntil
	}
}

func (d *fullDisks) ofIndexShard(shard api.ShardID) *wire.FullDisk {
	l := d.leader
	if f := l.feeder.feeds[shard]; f != nil && l.term.Now() < f.fullUntil {
		return f.fullDisk
	}
	return nil
}

// roomToBackfill reports whether all of a build's shards can take more entries.
func (d *fullDisks) roomToBackfill(b *build) bool {
	for i := 0; i < len(b.Ranges) && d.leader.term.Now() < d.indexesFullUntil; i++ {
		if d.ofIndexShard(b.Ranges[i].Shard) != nil {
			return false
		}
	}
	return true
}

func (d *fullDisks) refusal(full *wire.FullDisk) *api.Error {
	l := d.leader
	remedy := "delete records, drop a table or an index"
	if full.State == api.Disk_EXHAUSTED {
		remedy = "drop a table or an index"
	}
	if l.capturesOldRecords() {
		remedy = "end the table's change feed, which keeps even deleted records; then " + remedy
	}
	l.term.Causes().Refuse(cause.Write, cause.DiskFull)
	err := api.Errorf(api.Error_OVERLOADED, "the disk of node %s is full, so nothing was written; reads go on. To make room, %s, or add disk or nodes",
		l.term.View().Node(full.Node).GetName(), remedy)
	err.RetryAfterMs = 1000 + l.term.Rand().Uint32N(1000)
	return err
}
