package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
)

const (
	// healthyLag is P5's. A healthy index has every write that is older.
	healthyLag = 2 * time.Second
	auditors   = 8
)

// Whole returns a complaint unless every shard has a leader and all its replicas.
func Whole(status *api.StatusReply) error {
	if !status.CatalogUp {
		return errors.New("the catalog is down")
	}
	for _, s := range status.Shards {
		if members := len(s.Shard.Members); s.Leader == 0 || int(s.HealthyReplicas) != members || members < min(s.Shard.WantedReplicas(), len(status.Nodes)) {
			return fmt.Errorf("shard %d has leader %d, and %d healthy replicas of %d; status says %q", s.Shard.Id, s.Leader, s.HealthyReplicas, members, status.Problems)
		}
	}
	return nil
}

// settle waits until the cluster has been at rest for as long as a healthy index
// may lag, and returns the run's indexes. A hand-over makes lag unknown for a moment.
func (w *Workload) settle(ctx context.Context) (indexes []*api.IndexStatusReply, err error) {
	var version uint64
	restless := time.Now()
	err = Await(ctx, func(ctx context.Context) error {
		status, err := w.Admin().Status(ctx, &api.StatusRequest{})
		if err == nil {
			indexes = slices.DeleteFunc(status.Indexes, func(x *api.IndexStatusReply) bool { return !w.owns(x.Table) })
			err = cmp.Or(Whole(status), unrest(status, indexes), w.Resharded(ctx))
		}
		for _, s := range status.GetShards() {
			if s.Shard.Version > version {
				version, restless = s.Shard.Version, time.Now()
			}
		}
		if err != nil {
			restless = time.Now()
		} else if time.Since(restless) <= healthyLag {
			err = errors.New("the cluster does not stay at rest")
		}
		return err
	})
	return indexes, err
}

func (w *Workload) owns(table string) bool {
	return table == w.Accounts || table == w.Orders || slices.ContainsFunc(w.random, func(t *randomTable) bool { return t.Name == table })
}

// unrest complains unless the indexes are ready and current and hold no intent,
// every shard has the leader that it should, and status sees no problem.
func unrest(status *api.StatusReply, indexes []*api.IndexStatusReply) error {
	for _, x := range indexes {
		if x.Index.State != api.Index_READY || x.LagMs == nil || int64(x.GetLagMs()) > healthyLag.Milliseconds() || x.Intents > 0 {
			return fmt.Errorf("index %s is %v, with %d intents and a lag of %d ms (known: %t)", x.Index.Name, x.Index.State, x.Intents, x.GetLagMs(), x.LagMs != nil)
		}
		if x.Index.WantedShards != 0 {
			return fmt.Errorf("index %s is being resharded, at %.0f%%", x.Index.Name, 100*x.ReshardProgress)
		}
	}
	for _, s := range status.Shards {
		if s.Leader != s.Shard.PreferredLeader {
			return fmt.Errorf("shard %d is led by node %d instead of %d", s.Shard.Id, s.Leader, s.Shard.PreferredLeader)
		}
	}
	if len(status.Problems) > 0 {
		return errors.New(strings.Join(status.Problems, " "))
	}
	return nil
}

// Audit ends a run. Every fault must have been healed, and every recorder must
// have stopped. It records what the checker needs to compare indexes with tables.
func (w *Workload) Audit(ctx context.Context) error {
	w.Note("waiting for the cluster to settle")
	if _, err := w.settle(ctx); err != nil {
		return fmt.Errorf("the cluster did not settle: %w", err)
	}
	w.Note("audit")
	auditor := w.Caller("audit")
	auditor.Audit = true
	// A claim that was left behind would keep its value from being taken or refused.
	for n := range hotEmails {
		account := record{"id": int64(-1 - n), "email": hotEmail(n), "handle": fmt.Sprint("handle", n), "stamp": "audit"}
		auditor.Write(&api.WriteRequest{Table: w.Accounts, Fields: account.Encode()})
	}
	indexes, err := w.settle(ctx)
	if err != nil {
		return fmt.Errorf("the cluster did not stay settled: %w", err)
	}
	scans := map[string]*history.Op{}
	for _, table := range w.tables() {
		scans[table] = auditor.Scan(table, 1000)
	}
	var work errgroup.Group
	work.SetLimit(auditors)
	work.Go(func() error { return w.auditReplicas(ctx) })
	if !w.Upgrading {
		w.auditRareQueries(*auditor)
	}
	for _, t := range w.random {
		work.Go(func() error { return t.audit(ctx, auditor, indexes) })
	}
	for _, x := range indexes {
		if scans[x.Table] == nil {
			continue
		}
		for n, match := range values(x.Index.Definition, scans[x.Table].Rows) {
			own := *auditor
			own.Name += fmt.Sprint(n)
			work.Go(func() error {
				own.Pages(&api.QueryRequest{Table: x.Table, Index: x.Index.Name, Match: match.Encode(), Limit: 500})
				return nil
			})
		}
		for _, r := range x.Index.Ranges {
			work.Go(func() error { return w.verify(ctx, x, r.Shard) })
		}
	}
	return work.Wait()
}

// auditRareQueries asks each index of orders for a consistent page and a total, of which a short run has too few to judge their share.
func (w *Workload) auditRareQueries(auditor Caller) {
	auditor.Name += "-rare"
	for _, x := range w.pageable {
		match := record{"merchant_id": int64(0), "buyer_id": int64(0), "status": "open"}.Pick(x.Partition...).Encode()
		auditor.Query(&api.QueryRequest{Table: x.Table, Index: x.Name, Match: match, Limit: 5, Consistent: true})
		auditor.Query(&api.QueryRequest{Table: x.Table, Index: x.Name, Match: match, Count: true})
	}
}

// verify asks the store itself for what no query can show: entries that are
// left over, but hidden by a check on read.
func (w *Workload) verify(ctx context.Context, x *api.IndexStatusReply, shard api.ShardID) error {
	for req := (&api.VerifyRequest{Table: x.Table, Build: x.Index.Build, Shard: shard}); ; {
		step, cancel := context.WithTimeout(ctx, settleTimeout)
		reply, err := w.Admin().Verify(step, req)
		cancel()
		if err != nil {
			return fmt.Errorf("verify shard %d of %s: %w", shard, x.Index.Name, err)
		} else if len(reply.Drift) > 0 {
			return fmt.Errorf("shard %d of %s has drifted: %v", shard, x.Index.Name, reply.Drift)
		}
		if req.Cursor = reply.Cursor; len(req.Cursor) == 0 {
			return nil
		}
	}
}

// values returns the values that rows have in an index, whether or not they meet
// its condition, and all those that rows are likely to have had and left.
func values(x *api.IndexDefinition, rows []history.Row) []record {
	all := map[string]record{}
	add := func(r record) {
		if match := r.Pick(x.Partition...); len(match) == len(x.Partition) {
			all[match.String()] = match
		}
	}
	for _, row := range rows {
		add(row.Record)
	}
	for n := range max(merchants, buyers) {
		add(record{"merchant_id": int64(n), "buyer_id": int64(n), "email": hotEmail(n), "handle": fmt.Sprint("handle", n), "code": int64(-n)})
	}
	return slices.Collect(maps.Values(all))
}

// LeaveOthersTables keeps the audit from comparing the replicas of the tables that are not this workload's own.
// On somebody's cluster they may hold hundreds of gigabytes.
func (w *Workload) LeaveOthersTables(ctx context.Context) error {
	catalog, err := w.Admin().Catalog(ctx)
	w.othersShards = map[api.ShardID]bool{}
	for _, table := range catalog.GetTables() {
		ranges := table.Ranges
		for _, index := range table.Indexes {
			ranges = slices.Concat(ranges, index.Ranges)
		}
		for _, r := range ranges {
			w.othersShards[r.Shard] = !w.owns(table.Name) && !slices.Contains(w.tables(), table.Name)
		}
	}
	return err
}
