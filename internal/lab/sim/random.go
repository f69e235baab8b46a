package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/lab/randgen"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

const (
	randomName = "random"
	// So many schedules in a hundred have a random table.
	randomPercent = 40
	// With more ready indexes than this the oldest is dropped, which lets in the records that it kept out.
	maxRandomIndexes = 2
)

// randomTable is a table beside the shop, with clients of its own, whose schema and records are
// drawn. Indexes are built over whatever it holds by then, one after another.
type randomTable struct {
	*randgen.Table
	load    *workload
	indexes []*api.CreateIndex // oldest first; the last may still be building
	builds  int
	// like is a record that was written lately.
	like fields
}

// RandomStats counts what became of the random tables.
type RandomStats struct{ Tables, Ready, Unindexable, Duplicates, Refused, Rows int }

func (s RandomStats) plus(t RandomStats) RandomStats {
	return RandomStats{s.Tables + t.Tables, s.Ready + t.Ready, s.Unindexable + t.Unindexable, s.Duplicates + t.Duplicates, s.Refused + t.Refused, s.Rows + t.Rows}
}

func (l *workload) createRandomTables() {
	if !l.chance(randomPercent) {
		return
	}
	t := &randomTable{Table: randgen.NewTable(l.rand, randomName), load: l}
	l.random, l.history.Tables = append(l.random, t), append(l.history.Tables, t.History())
	l.stats.Random.Tables++
	l.note("a random table: %v", t.CreateTable)
	l.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: t.CreateTable}}, nil)
}

func (t *randomTable) startClients() {
	l := t.load
	for i := range between(l.schedule, 1, 3) {
		l.running++
		t.loop(l.newClient(fmt.Sprint("r", i)))
	}
	if l.building {
		l.running++
		l.after(l.upTo(2*time.Second), func() { t.build(l.newClient("builder"), t.Definition(l.rand)) })
	}
}

func (t *randomTable) loop(c *client) {
	l := t.load
	if l.stopped {
		l.running--
		return
	}
	next := func() { l.after(l.upTo(200*time.Millisecond), func() { t.loop(c) }) }
	switch n := l.rand.IntN(100); {
	case n < 8:
		c.get(&api.GetRequest{Table: t.Name, Key: t.AnyKey(l.rand).Encode()}, func(*api.GetReply) { next() })
	case n < 10:
		c.scan(t.Name, next)
	case n < 40:
		t.query(c, nil, next)
	default:
		t.write(c, t.Write(l.rand, t.AnyKey(l.rand), l.stamps+1), func(reply *api.WriteReply) {
			if reply == nil || l.chance(50) {
				next()
				return
			}
			t.query(c, []string{reply.Token}, next)
		})
	}
}

// write expects the next of the workload's stamps in the request.
func (t *randomTable) write(c *client, req *api.WriteRequest, done func(*api.WriteReply)) {
	t.load.stamps++
	req.RequestId = t.load.requestID()
	c.write(req, func(reply *api.WriteReply) {
		if len(reply.GetRecord()) > 0 {
			t.like = history.Decode(reply.Record)
		}
		done(reply)
	})
}

func (t *randomTable) query(c *client, tokens []string, done func()) {
	l := t.load
	if len(t.indexes) == 0 {
		done()
		return
	}
	req := t.Query(l.rand, oneOf(l.schedule, t.indexes...), t.like)
	req.Tokens = tokens
	c.walk(req, between(l.schedule, 1, 4), done)
}

// build sees one build through, also after the clients have stopped, and then begins the next.
func (t *randomTable) build(c *client, def *api.IndexDefinition) {
	l := t.load
	if l.stopped {
		l.running--
		return
	}
	t.builds++
	x, described := t.Index(fmt.Sprint("x", t.builds), def)
	t.indexes, l.history.Indexes = append(t.indexes, x), append(l.history.Indexes, described)
	l.note("a random index: %+v", described)
	sent := l.now
	var poll func()
	poll = func() {
		switch built := topology.IndexNamed(l.view.TableNamed(t.Name), x.Name.Index); built.GetState() {
		case api.Index_READY:
			l.stats.Random.Ready++
			l.after(between(l.schedule, 0, 2*time.Second), func() { t.buildAnother(c) })
		case api.Index_FAILED:
			t.failed(c, x, history.NewFailedBuild(t.Name, built, sent, l.now))
		default:
			l.after(pollInterval, poll)
		}
	}
	c.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateIndex{CreateIndex: x}}, poll)
}

func (t *randomTable) buildAnother(c *client) {
	if len(t.indexes) > maxRandomIndexes {
		t.drop(c, t.indexes[0])
	}
	t.build(c, t.Definition(t.load.rand))
}

// failed often does what the failure advises: it mends the records that are listed, and tries again.
func (t *randomTable) failed(c *client, x *api.CreateIndex, failure history.FailedBuild) {
	l := t.load
	l.history.FailedBuilds = append(l.history.FailedBuilds, failure)
	l.stats.Random.Unindexable += min(len(failure.Unindexable), 1)
	l.stats.Random.Duplicates += min(len(failure.Duplicates), 1)
	t.drop(c, x)
	var mend func(keys []fields)
	mend = func(keys []fields) {
		if len(keys) == 0 {
			t.build(c, x.Definition)
			return
		}
		t.write(c, t.Mend(l.rand, keys[0], l.stamps+1), func(*api.WriteReply) { mend(keys[1:]) })
	}
	if l.chance(60) {
		mend(failure.Culprits())
	} else {
		t.buildAnother(c)
	}
}

func (t *randomTable) drop(c *client, x *api.CreateIndex) {
	t.indexes = slices.DeleteFunc(t.indexes, func(other *api.CreateIndex) bool { return other == x })
	// It is recorded at once, for a schedule may fail before the answer comes.
	drop := history.Drop(history.Call{Client: c.name, Sent: c.now, Done: c.now}, t.Name, x.Name.Index, errNoReply)
	c.record(drop)
	c.alter(&api.AlterRequest{Change: &api.AlterRequest_DropIndex{DropIndex: x.Name}}, func() { drop.Done, drop.Failure, drop.Message = c.now, "", "" })
}

// audit scans the table, and reads from each index the values that it found.
func (t *randomTable) audit(c *client) {
	l := t.load
	finish := func() { l.running-- }
	l.running++
	c.scan(t.Name, func() {
		scan := l.history.Ops[len(l.history.Ops)-1]
		for _, x := range t.indexes {
			for _, req := range t.Audit(l.rand, x, scan.Rows) {
				l.running++
				c.walk(req, 0, finish)
			}
		}
		finish()
	})
}

// count keeps a random table's calls out of the shop's figures.
func (s *RandomStats) count(op *history.Op) {
	if op.Failure == history.Invalid {
		s.Refused++
	}
	if op.Kind == history.KindQuery {
		s.Rows += len(op.Rows)
	}
}
