package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Beside the shop, one table and its index are dropped and created again without
// end, mostly just after some of their shards have been cut off. Their clients go
// by the copies of the catalog that their own nodes have, however old.

const (
	trials     = "trials" // id, email, kind
	trialIndex = "by_email"
	trialKeys  = 4
	// longestCutOff is long enough for any timeout to run out, and for the name to be used again after that.
	longestCutOff = 10 * time.Second
)

// reuser is the operator who does that. It makes one change at a time.
type reuser struct {
	*workload
	emails int
	token  string // that of the latest write, whichever table took it
	// heldUp sends the tries that wait for the table to be created again.
	heldUp []func()
	// followed is the last table whose change feed has been given a reader.
	followed api.TableID
}

// maybeReuseNames prefers larger clusters. Among three machines, every majority is also the catalog's.
func (l *workload) maybeReuseNames() {
	percent := 50
	if len(l.machines) <= 3 {
		percent = 10
	}
	if !l.calm && l.chance(percent) {
		l.reuseNames()
	}
}

// dropOften has no other load and no other faults, which would hold up the drops.
func (l *workload) dropOften() {
	l.reuseNames()
	l.sleep(40 * time.Second)
	l.recovers(l)
}

func (l *workload) reuseNames() {
	r := &reuser{workload: l, emails: oneOf(l.schedule, 3, 5, 12)}
	l.running++
	r.createTable(func() {
		for i, m := range l.machines {
			l.running++
			v := &visitor{reuser: r, client: l.newClient(fmt.Sprint("v", i)), home: m, seen: l.view, refresh: oneOf(l.schedule, 100, 100, 5)}
			v.loop()
		}
		r.next()
	})
}

func (r *reuser) next() {
	r.after(r.upTo(2*time.Second), func() {
		table := r.view.TableNamed(trials)
		if table.GetChanges() != nil && table.Id != r.followed {
			r.followed = table.Id
			r.readFeed(trials, api.ChangesRequest_OLDEST)
		}
		switch x := topology.IndexNamed(table, trialIndex); {
		case r.stopped:
			r.running--
		case r.view.Version < r.altered:
			r.next()
		case (x == nil || x.State == api.Index_FAILED) && r.chance(80):
			r.createIndex(r.next)
		case x != nil && x.State != api.Index_READY && r.chance(70):
			r.next()
		case x != nil && r.chance(60):
			r.drop(trialIndex, slices.Concat(x.Ranges, x.Ranges, table.Ranges), r.createIndex)
		default:
			r.drop("", slices.Concat(table.Ranges, x.GetRanges()), r.createTable)
		}
	})
}

// change records a change from its first try to its acknowledgement.
func (r *reuser) change(req *api.AlterRequest, describe func(history.Call) *history.Op, done func()) {
	call := history.Call{Client: r.operator.name, Sent: r.now}
	r.operator.alter(req, func() {
		call.Done = r.now
		r.operator.record(describe(call))
		done()
	})
}

func (r *reuser) createTable(done func()) {
	create := &api.CreateTable{Name: trials, Key: []string{"id"}, Shards: uint32(between(r.schedule, 1, 2))}
	if r.dropping {
		create.Shards++
	}
	if r.feeding {
		create.Changes = &api.ChangeRetention{KeepS: longKeepS}
	}
	r.trialCreated = time.Time{}
	r.change(&api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: create}}, func(call history.Call) *history.Op {
		return history.CreateTable(call, history.Table{Name: trials, Key: create.Key}, nil)
	}, func() {
		r.trialCreated = r.trueTime()
		for _, send := range r.heldUp {
			r.running++
			r.after(r.upTo(time.Second), send)
		}
		r.heldUp = nil
		done()
	})
}

// createIndex varies the definition, so that the old index's answers are wrong for the new one.
func (r *reuser) createIndex(done func()) {
	def := &api.IndexDefinition{Partition: []string{"email"}, Unique: r.chance(70), CheckOnRead: r.chance(50), Shards: uint32(between(r.schedule, 1, 2))}
	if r.chance(25) {
		def.Where = fields{"kind": "a"}.Encode()
	}
	create := &api.CreateIndex{Name: &api.IndexName{Table: trials, Index: trialIndex}, Definition: def}
	r.change(&api.AlterRequest{Change: &api.AlterRequest_CreateIndex{CreateIndex: create}}, func(call history.Call) *history.Op {
		return history.CreateIndex(call, history.Definition(trials, trialIndex, def), nil)
	}, done)
}

// drop drops the index, or else the table, and creates it again: after a pause, or while the drop is still pending.
func (r *reuser) drop(index string, ranges []*api.Range, create func(done func())) {
	req := &api.AlterRequest{Change: &api.AlterRequest_DropTable{DropTable: trials}}
	if index != "" {
		req.Change = &api.AlterRequest_DropIndex{DropIndex: &api.IndexName{Table: trials, Index: index}}
	}
	r.maybeReshardTrial()
	r.reshard(trials)
	if r.resharding != nil && !r.calm && r.chance(50) {
		r.awaitUnheardCutover(r.now+3*time.Second, func() { r.dropSoon(req, index, create) })
		return
	}
	// Only in a unique index does a follower answer.
	x := topology.IndexNamed(r.view.TableNamed(trials), index)
	if x.GetState() == api.Index_READY && x.Definition.Unique && r.chance(50) {
		before := r.view
		r.inject(0, func() {
			if m := r.strand(oneOf(r.schedule, x.Ranges...).Shard); m != nil {
				r.running++
				r.contend(m, before)
			}
		})
	} else if r.chance(70) {
		r.inject(0, func() { r.cutOffMajority(oneOf(r.schedule, ranges...).Shard) })
	}
	r.dropSoon(req, index, create)
}

// awaitUnheardCutover keeps the catalog's news from a parent's leader, which so goes on serving after its cutover.
func (r *reuser) awaitUnheardCutover(giveUpAt time.Duration, then func()) {
	var parent *truth
	cutOver := func(s *api.ReshardStep) bool { return s.Cutover != 0 }
	r.once(func() bool {
		for _, step := range r.view.TableNamed(trials).GetSteps() {
			id := step.Parents[0].Shard
			if t := r.truths[id]; parent == nil && !r.healed && t != nil && t.term != 0 && topology.ParentIn(t.table, id) != nil {
				parent = t
				r.faultsUntil = max(r.faultsUntil, r.now+longest)
				t.leader().machine.deafen(longest)
			}
		}
		return r.now > giveUpAt || slices.ContainsFunc(r.view.TableNamed(trials).GetSteps(), cutOver)
	}, then)
}

func (r *reuser) dropSoon(req *api.AlterRequest, index string, create func(done func())) {
	before, dropped, eager := r.view, false, r.chance(30)
	begun := func() bool {
		table := r.view.TableNamed(trials)
		return table.GetDropping() || index != "" && topology.Dropping(topology.IndexNamed(table, index))
	}
	r.after(r.upTo(time.Second), func() {
		r.change(req, func(call history.Call) *history.Op { return history.Drop(call, trials, index, nil) }, func() {
			r.stats.Drops++
			dropped = true
			r.rush(before)
		})
		r.once(func() bool { return dropped || eager && begun() }, func() {
			r.after(between(r.schedule, 0, oneOf(r.schedule, 10*time.Millisecond, time.Second)), func() {
				create(func() { r.once(func() bool { return dropped }, r.next) })
			})
		})
	})
}

// rush has a client beside each machine make some calls at once by a copy of the catalog
// from before a drop. What outlives a drop may not do so for long, nor on more than one replica.
func (r *reuser) rush(before *topology.View) {
	finish := func() { r.running-- }
	for i, m := range r.machines {
		for n := range min(r.emails, 5) {
			v := &visitor{reuser: r, client: r.newClient(fmt.Sprint("r", i)), home: m, seen: before}
			r.running += 2
			v.lookUp(fields{"email": fmt.Sprint("e", n)}, finish)
			v.visit(finish)
		}
	}
}

// contend gives emails to records while a machine is stranded. Base shards that have heard of the drop
// may take them as duplicates, so each is then looked up at that machine, by the catalog from before.
func (r *reuser) contend(m *machine, before *topology.View) {
	if m.stranded == 0 || r.stopped {
		r.running--
		return
	}
	email := fmt.Sprint("e", r.rand.IntN(r.emails))
	put := r.newWrite(api.WriteRequest_PUT, trials, fields{"id": r.rand.Int64N(trialKeys)}, fields{"email": email, "kind": "a"})
	writer := &visitor{reuser: r, client: r.newClient("contender"), home: m, seen: r.view}
	r.running++
	writer.write(put, maxWriteTries, func() {
		for range 3 { // Only some lookups let a follower answer.
			r.running++
			reader := &visitor{reuser: r, client: r.newClient("contender"), home: m, seen: before}
			reader.lookUp(fields{"email": email}, func() { r.running-- })
		}
		r.running--
	})
	r.after(between(r.schedule, 0, 600*time.Millisecond), func() { r.contend(m, before) })
}

// once calls then as soon as it finds that something holds.
func (r *reuser) once(holds func() bool, then func()) {
	if holds() {
		then()
	} else {
		r.after(20*time.Millisecond, func() { r.once(holds, then) })
	}
}

// holders returns the machines that have a shard, in any order.
func (w *world) holders(shard api.ShardID) (all []*machine) {
	for _, m := range w.view.Shard(shard).GetMembers() {
		if home := w.homes[m.Node]; home != nil {
			all = append(all, home)
		}
	}
	w.rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}

// cutOffMajority lets a shard serve on by itself. Of a few such sides it takes the one that
// stops least of what a drop needs besides: the catalog above all, then the table's other shards.
func (w *world) cutOffMajority(shard api.ShardID) {
	harm := func(side []*machine) (sum int) {
		for _, s := range w.view.Shards() {
			left := slices.DeleteFunc(w.holders(s.Id), func(m *machine) bool { return slices.Contains(side, m) })
			switch {
			case len(left) > len(s.Members)/2:
			case s.Id == api.CatalogShard:
				sum += 10
			case s.Table == w.view.Shard(shard).GetTable():
				sum++
			}
		}
		return sum
	}
	var side []*machine
	for range 4 {
		all := w.holders(shard)
		if len(all) == 0 {
			return
		}
		if drawn := all[:len(all)/2+1]; side == nil || harm(drawn) < harm(side) {
			side = drawn
		}
	}
	d := between(w.schedule, time.Second, longestCutOff)
	w.cut(fmt.Sprint(side, ", a majority of shard ", shard, ", are cut off"), d, func(from, to *machine) bool {
		return slices.Contains(side, from) != slices.Contains(side, to)
	})
	w.faultsUntil = max(w.faultsUntil, w.now+d)
}

// strand keeps one follower from hearing of its shard's log and of the catalog, while it can still ask others.
// A broken link seldom does that for long, since calls go round it. It returns nil if no machine fits.
func (w *world) strand(shard api.ShardID) *machine {
	leads := func(m *machine, concerned func(*api.Shard) bool) bool {
		return slices.ContainsFunc(w.view.Shards(), func(s *api.Shard) bool {
			t := w.truths[s.Id]
			return concerned(s) && t != nil && t.term != 0 && t.leader().machine == m
		})
	}
	table := w.view.Shard(shard).GetTable()
	leadsBase := func(m *machine) bool {
		return leads(m, func(s *api.Shard) bool { return s.Table == table && s.Kind == api.Shard_BASE })
	}
	all := slices.DeleteFunc(w.holders(shard), func(m *machine) bool {
		return leads(m, func(s *api.Shard) bool {
			return s.Id == api.CatalogShard || s.Table == table && s.Kind != api.Shard_BASE
		})
	})
	// The drop waits for a leader that hears nothing. Now and then it is to wait for a base shard's, while the others go on.
	if at := slices.IndexFunc(all, leadsBase); at >= 0 && w.chance(50) {
		all = all[at:]
	} else {
		all = slices.DeleteFunc(all, leadsBase)
	}
	if len(all) == 0 {
		return nil
	}
	m, d := all[0], between(w.schedule, 2*time.Second, longest)
	w.faultsUntil = max(w.faultsUntil, w.now+d)
	w.note("for %v: %s hears nothing of the catalog, or of the log of shard %d", d, m, shard)
	m.stranded = shard
	w.during(d, func() { m.stranded = 0 })
	return m
}

// withoutNews takes from a frame what a machine with a stranded replica must not hear.
func (m *machine) withoutNews(data []byte) []byte {
	if m.stranded == 0 {
		return data
	}
	return m.without(data, func(e *wire.Envelope) bool {
		news := e.GetRequest().GetCatalog() != nil || e.GetReply().GetCatalog() != nil
		return e.ToShard == 0 && news || e.ToShard == m.stranded && e.GetRaft() != nil
	})
}

// visitor is a client beside one machine, which finds its shards by name as the real one does.
type visitor struct {
	*reuser
	client *client
	home   *machine
	// Before so many calls in a hundred, seen becomes the home's copy of the catalog.
	seen    *topology.View
	refresh int
}

func (v *visitor) loop() {
	if v.stopped {
		v.running--
		return
	}
	v.visit(func() { v.after(v.upTo(time.Second), v.loop) })
}

func (v *visitor) visit(next func()) {
	v.refreshWith(v.refresh)
	key, email := fields{"id": v.rand.Int64N(trialKeys)}, fields{"email": fmt.Sprint("e", v.rand.IntN(v.emails))}
	switch n := v.rand.IntN(100); {
	case n < 30:
		email["kind"] = oneOf(v.schedule, "a", "a", "b")
		req := v.newWrite(api.WriteRequest_PUT, trials, key, email)
		if v.chance(15) {
			v.holdUpAcrossDrop(req)
		}
		v.write(req, maxWriteTries, next)
	case n < 38:
		v.write(v.newWrite(api.WriteRequest_DELETE, trials, key, nil), maxWriteTries, next)
	case n < 55:
		v.get(&api.GetRequest{Table: trials, Key: key.Encode()}, next)
	default:
		v.lookUp(email, next)
	}
}

// holdUpAcrossDrop keeps a write's first try, or a retry, for the next table. It makes req the other one.
func (v *visitor) holdUpAcrossDrop(req *api.WriteRequest) {
	late := req.CloneVT()
	late.Retry = v.chance(50)
	req.Retry = !late.Retry
	v.client.recordTry(history.Call{Client: v.client.name, Sent: v.now, Done: v.now}, late, nil, errNoReply)
	v.heldUp = append(v.heldUp, func() {
		v.refreshWith(100)
		v.write(late, 0, func() { v.running-- })
	})
}

// refreshWith asks another machine if the home is lost for good, as the real client would.
func (v *visitor) refreshWith(percent int) {
	p := v.home.process
	if running := v.processes(); p == nil && v.healed && len(running) > 0 {
		p = running[0]
	}
	if p != nil && p.host.View().Version > v.seen.Version && v.chance(percent) {
		v.seen = p.host.View()
	}
}

// locator finds a request's shard in a table, or says why there is none.
type locator func(*api.Table) (api.ShardID, *api.Error)

// call believes its own copy unless that refuses, which only the catalog's can do for good.
func (v *visitor) call(req *wire.Request, locate locator, record recorder, done func(*wire.Reply, error)) {
	began := v.now
	sinceBegan := func(call history.Call, req *wire.Request, reply *wire.Reply, err error) []*history.Op {
		call.Sent = min(call.Sent, began) // Its shard was chosen then. A logged refusal may be older still.
		return record(call, req, reply, err)
	}
	refuse := func(err *api.Error) {
		sinceBegan(v.client.stamp(), req, nil, err)
		if req.GetWrite().GetRetry() {
			err = err.InDoubt()
		}
		done(nil, err)
	}
	send := func(view *topology.View) *api.Error {
		table, refusal := view.ServingTable(trials)
		if refusal != nil {
			return refusal
		}
		shard, refusal := locate(table)
		if refusal != nil {
			return refusal
		}
		members := view.Shard(shard).Members
		v.client.first = oneOf(v.schedule, members...).Node
		if node := v.home.disk.node; slices.ContainsFunc(members, func(m *api.Member) bool { return m.Node == node }) {
			v.client.first = node
		}
		v.client.recordedCall(shard, req, sinceBegan, func(_ history.Call, reply *wire.Reply, err error) { done(reply, err) })
		return nil
	}
	if send(v.seen) == nil {
		return
	}
	read := &wire.CatalogRequest{Op: &wire.CatalogRequest_Read{Read: &api.CatalogRequest{}}}
	v.client.call(api.CatalogShard, &wire.Request{Op: &wire.Request_Catalog{Catalog: read}}, func(_ history.Call, reply *wire.Reply, err error) {
		if err != nil {
			refuse(api.Errorf(api.Error_UNAVAILABLE, "the catalog did not answer"))
		} else if refusal := send(new(topology.View).Apply(reply.GetCatalog().Delta)); refusal != nil {
			refuse(refusal)
		}
	})
}

func (v *visitor) write(req *api.WriteRequest, tries int, done func()) {
	locate := func(t *api.Table) (api.ShardID, *api.Error) {
		return schema.RecordShard(t, must(schema.WriteKey(t, req))), nil
	}
	hopeless := false
	record := v.client.writeRecorder(&hopeless)
	v.call(&wire.Request{Op: &wire.Request_Write{Write: req}}, locate, record, func(reply *wire.Reply, err error) {
		if err == nil {
			v.token = reply.GetWrite().Token
		}
		if asRefusal(err).GetCode() != api.Error_OUTCOME_UNKNOWN || hopeless || tries == 0 {
			done()
			return
		}
		req.Retry = true
		v.refreshWith(30) // The real client too doubts its copy once a shard keeps failing.
		v.after(v.upTo(400*time.Millisecond), func() { v.write(req, tries-1, done) })
	})
}

func (v *visitor) get(req *api.GetRequest, done func()) {
	locate := func(t *api.Table) (api.ShardID, *api.Error) {
		return schema.RecordShard(t, must(schema.ExactKey(t, req.Key))), nil
	}
	v.call(&wire.Request{Op: &wire.Request_Get{Get: req}}, locate, v.client.recordRead, func(*wire.Reply, error) { done() })
}

func (v *visitor) lookUp(match fields, done func()) {
	req := &api.QueryRequest{Table: trials, Index: trialIndex, Match: match.Encode(), Tokens: strings.Fields(v.token)}
	locate := func(t *api.Table) (api.ShardID, *api.Error) {
		x, refusal := v.seen.ServingIndex(t, trialIndex)
		if refusal != nil {
			return 0, refusal
		}
		if x.State != api.Index_READY {
			return 0, api.Errorf(api.Error_INDEX_NOT_READY, "the index is %v", x.State)
		}
		return schema.BucketShard(x.Ranges, must(schema.NewIndex(t, x.Definition).Value(req.Match)), 0), nil
	}
	v.call(&wire.Request{Op: &wire.Request_Query{Query: req}}, locate, v.client.recordRead, func(*wire.Reply, error) { done() })
}
