package base

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A write takes room on every replica of its shard, and of each index shard that it changes.
// It is refused here, before anything is logged, if any of those shards cannot do without a replica whose disk is full.

// fullDiskTTL is how long an index shard's report of a full disk is taken to hold. It spans several fetches.
const fullDiskTTL = 2 * time.Second

// noRoom returns the refusal of a commit that some disk has no room for, or nil.
func (l *leader) noRoom(c *wire.Commit) *api.Error {
	blocks := func(full *wire.FullDisk) bool {
		return full != nil && (c.Op != wire.Commit_DELETE || full.State == api.Disk_EXHAUSTED)
	}
	// A change feed keeps the record of a delete, which therefore takes room and frees none.
	if blocks(l.fullDisk) || l.fullDisk != nil && l.capturesOldRecords() {
		return l.diskIsFull(l.fullDisk)
	}
	if l.term.Now() >= l.indexDisksFullUntil {
		return nil
	}
	for _, e := range c.Mutations {
		if full := l.indexFullDisk(e.Shard); blocks(full) {
			return l.diskIsFull(full)
		}
	}
	return nil
}

func (l *leader) hearOfDisks(f *feed, full *wire.FullDisk) {
	f.fullDisk = full
	f.fullUntil = l.term.Now() + fullDiskTTL
	if full != nil {
		l.indexDisksFullUntil = f.fullUntil
	}
}

func (l *leader) indexFullDisk(shard api.ShardID) *wire.FullDisk {
	if f := l.feeds[shard]; f != nil && l.term.Now() < f.fullUntil {
		return f.fullDisk
	}
	return nil
}

// roomToBackfill reports whether all of a build's shards can take more entries.
func (l *leader) roomToBackfill(b *build) bool {
	for i := 0; i < len(b.Ranges) && l.term.Now() < l.indexDisksFullUntil; i++ {
		if l.indexFullDisk(b.Ranges[i].Shard) != nil {
			return false
		}
	}
	return true
}

func (l *leader) diskIsFull(full *wire.FullDisk) *api.Error {
	remedy := "delete records, drop a table or an index"
	if full.State == api.Disk_EXHAUSTED {
		remedy = "drop a table or an index"
	}
	if l.capturesOldRecords() {
		remedy = "end the table's change feed, which keeps even deleted records; then " + remedy
	}
	err := api.Errorf(api.Error_OVERLOADED, "the disk of node %s is full, so nothing was written; reads go on. To make room, %s, or add disk or nodes",
		l.term.View().Node(full.Node).GetName(), remedy)
	err.RetryAfterMs = 1000 + l.term.Rand().Uint32N(1000)
	return err
}
