package backup_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/lab/local"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of TestEveryRestoreAgreesWithAModel")
	seeds     = flag.Uint64("seeds", 2, "how many seeds it runs")
)

// unlucky fails one of its next calls, either before or after that has taken effect.
type unlucky struct {
	store.Store
	left        atomic.Int64
	takesEffect bool
}

func (u *unlucky) call(do func() error) error {
	if u.left.Add(-1) != 0 {
		return do()
	}
	if u.takesEffect {
		_ = do()
	}
	return errFaulty
}

func (u *unlucky) Put(ctx context.Context, name string, data []byte) error {
	return u.call(func() error { return u.Store.Put(ctx, name, data) })
}

func (u *unlucky) Swap(ctx context.Context, name string, old, data []byte) error {
	return u.call(func() error { return u.Store.Swap(ctx, name, old, data) })
}

func (u *unlucky) Delete(ctx context.Context, name string) error {
	return u.call(func() error { return u.Store.Delete(ctx, name) })
}

func (u *unlucky) Get(ctx context.Context, name string, maxBytes int64) ([]byte, error) {
	if u.left.Add(-1) == 0 {
		return nil, errFaulty
	}
	return u.Store.Get(ctx, name, maxBytes)
}

func (u *unlucky) List(ctx context.Context) (map[string]int64, error) {
	if u.left.Add(-1) == 0 {
		return nil, errFaulty
	}
	return u.Store.List(ctx)
}

// modelTable is what a restore must give of one table.
type modelTable struct {
	records accounts
	unique  bool
	expires string
	// copied says that the backup has had a cut since the table was made, or rolled back.
	copied bool
}

type model map[string]*modelTable

func (m model) clone() model {
	next := model{}
	for name, t := range m {
		next[name] = &modelTable{maps.Clone(t.records), t.unique, t.expires, t.copied}
	}
	return next
}

type moment struct {
	at     time.Time
	tables model
	// lost says that the cluster was rolled back before the next cut, and newcomer that it made a table before that.
	lost, newcomer bool
	// nearPowerCut says that no two cuts lie between it and one, so that the backup may doubt it.
	nearPowerCut bool
}

// story makes random changes to a cluster and to its model, and remembers the moment after each.
type story struct {
	rig
	random  *rand.Rand
	place   *unlucky
	backup  *backup.Backup
	tables  model
	moments []moment
	// uncut is the first of the moments that no cut has followed yet.
	uncut  int
	writes int
	// cutsInDoubt is how many more cuts may end a time that is in doubt.
	cutsInDoubt int
	// other is the cluster that is restored into.
	other rig
}

func TestEveryRestoreAgreesWithAModel(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &story{
				rig: newRig(t, local.Config{}), other: newRig(t, local.Config{Nodes: 1}),
				random: rand.New(rand.NewPCG(seed, 0)), tables: model{},
			}
			s.place = &unlucky{Store: s.folder()}
			s.backup = s.open(s.place)
			s.create("a")
			s.create("b")
			s.cut()
			s.play(s.write, s.toggleIndex, s.toggleExpiry, s.cut)
			s.rolledBack()
			s.cut()
			s.play(s.write, s.write, s.toggleIndex, s.toggleIndex, s.toggleIndex, s.toggleExpiry, s.toggleExpiry,
				s.replaceTable, s.passingTable, s.cut)
			s.cut()
			s.prune()
			for _, m := range s.moments {
				s.checkRestore(m)
			}
		})
	}
}

// play takes some steps in a random order.
func (s *story) play(steps ...func()) {
	for _, i := range s.random.Perm(len(steps)) {
		steps[i]()
		s.write()
		s.remember()
	}
}

func (s *story) remember() {
	const margin = 20 * time.Millisecond // The cluster's time may differ a little from this machine's.
	time.Sleep(margin)
	s.moments = append(s.moments, moment{at: time.Now(), tables: s.tables.clone(), nearPowerCut: s.cutsInDoubt > 0})
	time.Sleep(margin)
}

func (s *story) pick() (string, *modelTable) {
	name := slices.Sorted(maps.Keys(s.tables))[s.random.IntN(len(s.tables))]
	return name, s.tables[name]
}

func (s *story) create(name string) {
	s.check(s.Table(name).Create(s.Context(), client.TableSpec{Key: []string{"id"}, Shards: 2}))
	s.tables[name] = &modelTable{records: accounts{}}
	for i := s.uncut; i < len(s.moments); i++ {
		s.moments[i].newcomer = true
	}
}

// write makes one transaction over all tables, and a plain write. It uses no email twice.
func (s *story) write() {
	next := func(t *modelTable) account {
		s.writes++
		a := account{s.random.IntN(8), fmt.Sprint(s.writes, "@shop"), strings.Repeat("x", s.random.IntN(200))}
		t.records[a.ID] = a
		return a
	}
	var parts []client.Part
	for _, name := range slices.Sorted(maps.Keys(s.tables)) {
		count := len(s.tables[name].records)
		if a := next(s.tables[name]); len(s.tables[name].records) > count || s.random.IntN(2) > 0 {
			parts = append(parts, client.Put(a).In(name))
		} else {
			delete(s.tables[name].records, a.ID)
			parts = append(parts, client.Delete(client.Fields{"id": a.ID}).In(name))
		}
	}
	_, err := s.Atomically(s.Context(), parts...)
	s.check(err)
	name, t := s.pick()
	_, err = s.Table(name).Put(s.Context(), next(t))
	s.check(err)
}

func (s *story) toggleIndex() {
	name, t := s.pick()
	index := s.Table(name).Index("emails")
	if t.unique = !t.unique; t.unique {
		s.check(index.Create(s.Context(), client.IndexSpec{Partition: []string{"email"}, Unique: true, Shards: 1}))
		s.check(index.AwaitReady(s.Context(), nil))
	} else {
		s.check(index.Drop(s.Context()))
	}
}

func (s *story) toggleExpiry() {
	name, t := s.pick()
	t.expires = map[string]string{"": "until"}[t.expires]
	s.check(s.Table(name).ExpireBy(s.Context(), t.expires))
}

// drop drops a table that is being split, and checks that the next cut gets all of it.
func (s *story) drop(name string) {
	s.check(s.Table(name).Reshard(s.Context(), 5))
	s.write()
	s.remember()
	s.check(s.Table(name).Drop(s.Context()))
	last := model{name: s.tables[name]}
	delete(s.tables, name)
	s.remember()
	s.cut()
	s.check(s.other.restore(s.place.Store, backup.RestoreOptions{Tables: []string{name}, Shards: 1, ResumeExpiry: true}))
	s.compare(last)
}

func (s *story) replaceTable() {
	name, _ := s.pick()
	s.drop(name)
	s.create(name)
}

func (s *story) passingTable() {
	s.create("passing")
	s.drop("passing")
}

// rolledBack loses some changes that the backup has, and some that it has yet to read.
func (s *story) rolledBack() {
	putBack, earlier := s.copyDisks(), s.tables.clone()
	s.notePowerCut()
	s.play(s.toggleIndex, s.toggleExpiry, s.cut)
	putBack()
	s.tables = earlier
	for _, t := range s.tables {
		t.copied = false
	}
	for i := s.uncut; i < len(s.moments); i++ {
		s.moments[i].lost = true
	}
	s.notePowerCut()
}

func (s *story) notePowerCut() {
	for i := s.uncut; i < len(s.moments); i++ {
		s.moments[i].nearPowerCut = true
	}
	s.cutsInDoubt = 2
}

// throughFaults has a command fail at its first use of the store, then at its second, and so on until it succeeds.
// The backup must be whole each time.
func (s *story) throughFaults(command func() error) {
	for uses := int64(1); ; uses++ {
		s.place.left.Store(uses)
		s.place.takesEffect = rand.New(rand.NewPCG(uint64(s.writes), uint64(uses))).IntN(2) == 0
		err := command()
		if _, damage := backup.Verify(s.Context(), s.place.Store, func(int64, int64) {}); len(s.moments) > 0 {
			s.check(damage)
		}
		if !errors.Is(err, errFaulty) {
			s.check(err)
			return
		}
	}
}

func (s *story) cut() {
	s.throughFaults(func() error { return s.backup.Cut(s.Context()) })
	for _, t := range s.tables {
		t.copied = true
	}
	s.uncut, s.cutsInDoubt = len(s.moments), s.cutsInDoubt-1
}

func (s *story) prune() {
	s.moments = s.moments[2+s.random.IntN(4):]
	s.throughFaults(func() error {
		_, err := backup.Prune(s.Context(), s.place, s.moments[0].at)
		return err
	})
}

func (s *story) checkRestore(m moment) {
	s.place.left.Store(1 + s.random.Int64N(8))
	options := backup.RestoreOptions{At: m.at, Shards: 1, ResumeExpiry: true}
	// restore accepts lost writes only once it is asked to, which it may be only near a power cut.
	restore := func(place store.Store) error {
		for {
			err := s.other.restore(place, options)
			switch {
			case errors.Is(err, errFaulty):
			case err != nil && strings.Contains(err.Error(), "--accept-lost-writes") && m.nearPowerCut && !options.AcceptLostWrites:
				options.AcceptLostWrites = true
			case err == nil && m.lost && !options.AcceptLostWrites:
				s.Fatalf("a restore to %v does not warn that the writes of that time were lost", m.at)
			default:
				return err
			}
		}
	}
	err := restore(s.place)
	copied := maps.Clone(m.tables)
	maps.DeleteFunc(copied, func(_ string, t *modelTable) bool { return m.lost || !t.copied })
	// A new table may have writes of any time since the last cut, if clocks differ. The others can still be had by name.
	if err != nil && (m.newcomer || len(copied) < len(m.tables)) {
		s.refused(err, "does not have table")
		if m.tables, err = copied, nil; len(copied) > 0 {
			options.Tables = slices.Collect(maps.Keys(copied))
			err = restore(s.place.Store)
		}
	}
	s.check(err)
	s.compare(m.tables)
}

// compare holds the restored tables to a model, and drops them.
func (s *story) compare(want model) {
	catalog, err := s.other.Catalog(s.Context())
	if s.check(err); len(catalog.Tables) != len(want) {
		s.Fatalf("the restore has made %v, want %v", catalog.Tables, slices.Sorted(maps.Keys(want)))
	}
	for _, got := range catalog.Tables {
		t := want[got.Name]
		if t == nil || t.unique != (len(got.Indexes) == 1) || t.expires != got.Expires {
			s.Fatalf("the restore has made %v, want %+v", got, t)
		}
		s.other.has(got.Name, t.records)
	}
	s.other.dropAll()
}
