package main

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/test/outside/cluster"
	"github.com/ledgerline/ledgerline/test/outside/history"
	"github.com/ledgerline/ledgerline/test/outside/load"
)

// run is one cluster's life under load and faults.
type run struct {
	program, oldProgram, dir string
	seed                     uint64
	length                   time.Duration
	withLosses               bool
	port, nodes              int
	faults                   []string

	log       history.Log
	gate      sync.RWMutex // It holds the writers.
	restoring sync.Mutex   // It keeps the restore of a table apart from a loss, which would undo it.
	cluster   *cluster.Cluster
	tables    []*load.Table
	sleepy    *load.Table // It has one client, and neither splits nor consumers.
	users     *crew       // Writers, readers and operators, who stop once the faults have ended.
	consumers *crew       // Readers of the feeds, who go on until the audit is done.
}

// crew is a group of goroutines that are told to finish together.
type crew struct {
	sync.WaitGroup
	working context.Context
	cancel  context.CancelFunc
}

func newCrew(ctx context.Context) *crew {
	working, cancel := context.WithCancel(ctx)
	return &crew{working: working, cancel: cancel}
}

func (c *crew) finish() {
	c.cancel()
	c.Wait()
}

// stage fills the log. It fails only if the load could not begin: a later failure is a breach.
func (r *run) stage() error {
	r.cluster = cluster.New(r.shape())
	defer r.cluster.Close()
	for _, n := range r.cluster.Nodes {
		n.Program = cmp.Or(r.oldProgram, r.program)
	}
	r.cluster.Begin()
	if err := errors.Join(r.cluster.Heal(), r.cluster.CheckMarkers()); err != nil {
		return err
	}

	ctx, cancel := context.WithTimeout(context.Background(), r.length+8*time.Minute)
	r.users, r.consumers = newCrew(ctx), newCrew(ctx)
	defer r.consumers.finish()
	defer r.users.finish()
	defer cancel()
	if err := r.addTable(ctx, &load.Table{Name: "plain"}, r.oldProgram == ""); err != nil {
		return err
	}
	if err := r.exercise(ctx); err != nil {
		r.log.Breachf("heals", "%v", err)
		// An increment that is left in doubt would look like a wrong count, so the writers get some time to finish.
		defer time.AfterFunc(20*time.Second, cancel).Stop()
		r.users.finish()
		r.consumers.finish()
	}
	return nil
}

// shape gives a cluster three, four or five nodes. With an odd seed it also moves replicas and reshards by itself.
func (r *run) shape() cluster.Config {
	config := cluster.Config{
		Program: r.program, Dir: r.dir, Port: r.port, Size: cmp.Or(r.nodes, 3+int(r.seed%3)), Log: &r.log,
		Faults: r.faults, Probe: r.probe, Scan: r.scan,
	}
	if r.seed%2 == 1 {
		config.Flags = []string{"--away-after=10s", "--split-load=40", "--split-after=3s", "--merge-after=5s"}
	}
	r.log.Eventf("seed %d: %d nodes %v", r.seed, config.Size, config.Flags)
	return config
}

func (r *run) probe(ctx context.Context) (err error) {
	for _, t := range append(slices.Clone(r.tables), r.sleepy) {
		err = errors.Join(err, t.Probe(ctx))
	}
	return err
}

func (r *run) scan(ctx context.Context, table string) error {
	for _, t := range append(slices.Clone(r.tables), r.sleepy) {
		if t.Name == table {
			_, err := t.Rows(ctx)
			return err
		}
	}
	return errors.New("the users have no such table")
}

func (r *run) exercise(ctx context.Context) error {
	if r.oldProgram != "" {
		if err := r.cluster.Upgrade(); err != nil {
			return err
		}
		if err := r.tables[0].Modernize(ctx); err != nil {
			return err
		}
	}
	r.consumers.Go(func() { r.cluster.WatchReshards(r.consumers.working, "parted") })
	if err := r.addTable(ctx, &load.Table{Name: "parted", Partitioned: true}, true); err != nil {
		return err
	}
	if err := r.addTable(ctx, &load.Table{Name: "listed", Listed: true}, true); err != nil {
		return err
	}
	mirrored := &load.Table{Name: "mirrored", Mirrored: true}
	if err := r.addTable(ctx, mirrored, true); err != nil {
		return err
	}
	for i := range load.Movers {
		r.users.Go(func() { mirrored.Move(ctx, r.users.working, i) })
		r.users.Go(func() { mirrored.Compare(r.users.working) })
	}
	r.sleepy = &load.Table{Name: "sleepy"}
	if err := r.create(ctx, r.sleepy, true); err != nil {
		return err
	}
	r.users.Go(func() { r.sleepy.Doze(ctx, r.users.working) })
	for i := range load.Tellers {
		r.users.Go(func() { load.NewTeller(i, r.tables).Work(ctx, r.users.working) })
	}
	for _, t := range r.tables {
		r.users.Go(func() { t.Stampede(ctx, r.users.working) })
		r.users.Go(func() { t.Reshard(r.users.working) })
		r.users.Go(func() { t.ReadAllTeams(r.users.working) })
		r.users.Go(func() { t.ListDuplicates(r.users.working) })
		for range 3 {
			r.consumers.Go(func() {
				load.Rest(r.users.working, r.length)
				t.Follow(ctx, r.consumers.working.Done(), true)
			})
		}
	}
	if !r.withLosses {
		r.users.Go(func() { r.importFiles(ctx, r.users.working) })
	}
	b := backups{run: r}
	r.users.Go(func() { b.follow(r.users.working) })
	r.users.Go(func() { b.takeSingles(r.users.working) })
	r.users.Go(func() { b.restoreBeside(ctx, r.users.working) })
	if err := r.shake(); err != nil {
		return err
	}
	r.log.Eventf("healed")
	r.users.finish()
	if err := r.cluster.AcceptTime(ctx); err != nil {
		return err
	}
	for _, t := range append(slices.Clone(r.tables), r.sleepy) {
		if err := t.Audit(ctx); err != nil {
			return err
		}
	}
	r.consumers.finish()
	if err := b.finishFollowed(ctx); err != nil {
		return err
	}
	r.cluster.Close()
	r.log.Eventf("audited")
	return b.restoreElsewhere(ctx)
}

func (r *run) create(ctx context.Context, t *load.Table, isModern bool) error {
	t.URLs, t.GRPC, t.Log, t.Gate = r.cluster.URLs(), r.cluster.Addrs(), &r.log, &r.gate
	err := t.Create(ctx)
	if isModern {
		err = errors.Join(err, t.Modernize(ctx))
	}
	return err
}

// addTable creates and fills a table, and starts its clients.
func (r *run) addTable(ctx context.Context, t *load.Table, isModern bool) error {
	if err := r.create(ctx, t, isModern); err != nil {
		return err
	}
	r.tables = append(r.tables, t)
	if isModern {
		r.consumers.Go(func() { t.Follow(ctx, r.consumers.working.Done(), false) })
	}
	var filling sync.WaitGroup
	for writer := range load.Writers {
		filling.Go(func() { t.Fill(ctx, writer) })
		r.users.Go(func() { t.Write(ctx, r.users.working, writer) })
	}
	for range 2 {
		r.users.Go(func() { t.Look(r.users.working) })
		r.users.Go(func() { t.Scan(r.users.working) })
	}
	filling.Wait()
	return nil
}
