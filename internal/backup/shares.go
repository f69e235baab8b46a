package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
)

// One command would have to read and send every record. So that a restore grows with its cluster, it hands shares of a
// replay to the nodes that can read the backup themselves (reader.go). A share is a stretch of the files of records, and one
// in so many of the keys that have changed. It needs all the changes, to know which of its records are out of date.
//
// Loads may be repeated, so a share that fails simply goes to another node. The command takes those that no node
// has finished. So it alone decides that a backup is damaged, and no node can make a restore fail.

const (
	// A table with fewer files of records is loaded by the command, which reads about so many at once anyway.
	leastSharedFiles = 2 * DefaultWorkers
	// With several shares for each node, a slow or a dead one costs less. But there are only so many
	// that each has recordsPerChange times the bytes of the changes, which it must read too.
	maxSharesPerNode, recordsPerChange = 4, 4
	// A node must say within this time whether it can read the backup.
	offerTimeout = 3 * time.Second
	// A share at which so many nodes have failed is likely to be the cause, so no further node gets it.
	maxFailuresPerShare = 2
	usualStallTimeout   = time.Minute
)

// shareOf returns one of several replays that together pass on what r does.
func (r *replay) shareOf(share, shares int) *replay {
	own, records := *r, r.filesOf(archive.Records)
	own.files = slices.Concat(records[share*len(records)/shares:(share+1)*len(records)/shares], r.filesOf(archive.Changes))
	own.share, own.shares = uint64(share), uint64(shares)
	return &own
}

func (r *replay) filesOf(kind archive.Kind) []archive.File {
	return slices.DeleteFunc(slices.Clone(r.files), func(f archive.File) bool { return f.Kind != kind })
}

// digest tells whether two replays are the same. No name of a file is ever used again.
func (r *replay) digest() []byte {
	sum := sha256.New()
	fmt.Fprintln(sum, r.baseUs, r.atUs)
	for _, f := range r.files {
		fmt.Fprintln(sum, f.Name)
	}
	return sum.Sum(nil)
}

func sizeOf(files []archive.File) (rows, bytes int64) {
	for _, f := range files {
		rows, bytes = rows+f.Rows, bytes+f.RawBytes
	}
	return rows, bytes
}

// loader is Client.Load, or the same call of a node.
type loader = func(context.Context, client.Load) (left [][]byte, _ error)

// loadInto returns how many records the replay has. With table 0 it only counts them.
func (r *replay) loadInto(ctx context.Context, table api.TableID, load loader) (int64, error) {
	var count atomic.Int64
	err := r.run(ctx, func(ctx context.Context, records []*api.Change) error {
		if count.Add(int64(len(records))); table == 0 {
			return nil
		}
		return send(ctx, load, table, records)
	})
	return count.Load(), err
}

// readers returns the nodes that can read a table's backup. It warns of those that were told to, and fail.
func (r *restore) readers(ctx context.Context, t *target) ([]*api.Node, error) {
	view, err := readCatalog(ctx, r.client)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	nodes := slices.DeleteFunc(slices.Clone(view.Nodes()), func(n *api.Node) bool { return n.State != api.Node_ACTIVE })
	refusals := make([]error, len(nodes))
	var offers sync.WaitGroup
	for i, n := range nodes {
		offers.Go(func() {
			_, refusals[i] = r.client.LoadBackup(ctx, n.Address, &api.LoadBackupRequest{Backup: t.backup}, func(int64) {})
		})
	}
	offers.Wait()
	var able []*api.Node
	for i, n := range nodes {
		if refusals[i] == nil {
			able = append(able, n)
		} else if errors.Is(refusals[i], client.ErrInvalid) {
			r.warnOfReader(t, n, refusals[i])
		}
	}
	return able, nil
}

func (r *restore) warnOfReader(t *target, n *api.Node, err error) {
	r.warn("node %s could not load its part of table %s, so others did (%v)", n.Name, t.name, err)
}

// sharing is one table's load by several nodes.
type sharing struct {
	*restore
	target *target
	table  api.TableID
	total  int64 // rows of records
	// left has the shares that nobody has taken or finished.
	left chan int

	mu      sync.Mutex
	rows    []int64 // that each share has gone through
	records int64
	failed  map[api.NodeID]bool
	// failures counts those of each share. withheld has the shares that only the command may still take.
	failures []int
	withheld []int
}

// loadTable is loadInto by the nodes, as far as they can.
func (r *restore) loadTable(ctx context.Context, t *target, table api.TableID) (records int64, err error) {
	files := t.replay.filesOf(archive.Records)
	var nodes []*api.Node
	if len(files) >= leastSharedFiles {
		if nodes, err = r.readers(ctx, t); err != nil {
			return 0, err
		}
	}
	if len(nodes) == 0 {
		return t.replay.loadInto(ctx, table, r.client.Load)
	}
	total, recordBytes := sizeOf(files)
	_, changeBytes := sizeOf(t.replay.filesOf(archive.Changes))
	each := int(min(max(recordBytes/(int64(len(nodes))*recordsPerChange*changeBytes+1), 1), maxSharesPerNode))
	shares := each * len(nodes)
	s := &sharing{restore: r, target: t, table: table, total: total, left: make(chan int, shares)}
	s.rows, s.failures, s.failed = make([]int64, shares), make([]int, shares), map[api.NodeID]bool{}
	for i := range shares { // Neighbouring shares have the same shards, so they do not run together.
		s.left <- i%len(nodes)*each + i/len(nodes)
	}
	for len(s.left) > 0 && len(nodes) > 0 && ctx.Err() == nil {
		var readers sync.WaitGroup
		for _, n := range nodes {
			readers.Go(func() { s.keepBusy(ctx, n) })
		}
		readers.Wait()
		nodes = slices.DeleteFunc(nodes, func(n *api.Node) bool { return s.failed[n.Id] })
	}
	for _, share := range s.withheld {
		s.left <- share
	}
	for len(s.left) > 0 && err == nil {
		share := <-s.left
		records, err = t.replay.shareOf(share, shares).withRows(func(rows int64) { s.advance(share, rows) }).loadInto(ctx, table, r.client.Load)
		s.records += records
	}
	return s.records, err
}

// keepBusy gives a node one share after another, until it fails at one.
func (s *sharing) keepBusy(ctx context.Context, n *api.Node) {
	t := s.target
	req := &api.LoadBackupRequest{
		Backup: t.backup, Copy: t.copy, AtUs: t.replay.atUs, Files: t.replay.digest(), Table: s.table, Shares: uint32(len(s.rows)),
	}
	for err := error(nil); err == nil; {
		var share int
		select {
		case share = <-s.left:
		default:
			return
		}
		var records int64
		req.Share = uint32(share)
		records, err = s.loadUnlessStalled(ctx, n, req)
		s.mu.Lock()
		if s.records += records; err != nil {
			if s.failures[share]++; s.failures[share] < maxFailuresPerShare {
				s.left <- share
			} else {
				s.withheld = append(s.withheld, share)
			}
			s.failed[n.Id] = true
			s.warnOfReader(t, n, err)
		}
		s.mu.Unlock()
	}
}

// loadUnlessStalled gives up on a node that lives and answers, but gets no further, as when its mount hangs.
func (s *sharing) loadUnlessStalled(ctx context.Context, n *api.Node, req *api.LoadBackupRequest) (int64, error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	patience := cmp.Or(s.StallTimeout, usualStallTimeout)
	stalled := time.AfterFunc(patience, func() { giveUp(fmt.Errorf("it got no further in %v", patience)) })
	defer stalled.Stop()
	var reached int64
	records, err := s.client.LoadBackup(ctx, n.Address, req, func(rows int64) {
		if s.advance(int(req.Share), rows); rows > reached {
			reached = rows
			stalled.Reset(patience)
		}
	})
	if err != nil {
		return 0, cmp.Or(context.Cause(ctx), err)
	}
	return records, nil
}

func (s *sharing) advance(share int, rows int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rows[share] = rows
	var done int64
	for _, rows := range s.rows {
		done += rows
	}
	s.target.replay.progress(done, s.total)
}

// withRows has a share tell how many rows it has gone through, as if it had none of changes.
func (r *replay) withRows(note func(rows int64)) *replay {
	records, _ := sizeOf(r.filesOf(archive.Records))
	r.progress = func(done, total int64) { note(int64(float64(records) * float64(done) / float64(max(total, 1)))) }
	return r
}
