package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// signUps is a table with a unique index of one shard. A machine is to go dark, and stall a shard of the table.
type signUps struct {
	*world
	load  *workload
	table *api.Table
	index []*machine
	// dark holds neither the catalog nor the index. It holds the shard of the record first, and not that of second.
	dark          *machine
	first, second int64
}

func newSignUps(t *testing.T, seed uint64) *signUps {
	w := &signUps{world: plainWorld(t, seed, func(s *settings) { s.aim = aimAt(fleetSize) })}
	w.load = newWorkload(w.world)
	w.load.byEmail.definition.Shards = 1
	create := &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Name: users, Key: []string{"id"}, Shards: 9}}
	w.operator.alter(&api.AlterRequest{Change: create}, func() { w.load.createIndex(w.load.byEmail) })
	w.await("the table", func() bool { return w.altering == 0 })
	w.rest()
	w.table = w.view.TableNamed(users)
	w.index = w.holders(w.table.Indexes[0].Ranges[0].Shard)
	w.first = w.firstAwayFrom(0, w.index...)
	stalled := w.holders(w.shardOf(w.first))
	w.dark = stalled[slices.IndexFunc(stalled, func(m *machine) bool { return slices.Contains(w.outsideCatalog(), m) })]
	w.second = w.firstAwayFrom(0, append(w.index, w.dark)...)
	return w
}

func (w *signUps) shardOf(id int64) api.ShardID {
	return schema.RecordShard(w.table, must(schema.ExactKey(w.table, fields{"id": id}.Encode())))
}

func (w *signUps) firstAwayFrom(id int64, machines ...*machine) int64 {
	for slices.ContainsFunc(w.holders(w.shardOf(id)), func(m *machine) bool { return slices.Contains(machines, m) }) {
		id++
	}
	return id
}

func (w *signUps) put(id int64, email string) *api.WriteRequest {
	return w.load.newWrite(api.WriteRequest_PUT, users, fields{"id": id}, fields{"email": email})
}

func (w *signUps) signsUp(id int64, email string) (done bool) {
	c, ended := w.newClient("client"), false
	c.timeout = 2 * time.Second
	c.write(w.put(id, email), func(reply *api.WriteReply) { done, ended = reply != nil, true })
	w.await("the sign-up", func() bool { return ended })
	return done
}

// stallByPowerCut has the machine run just long enough to answer the catalog. The other replicas of the first record's
// shard never hear it.
func (w *signUps) stallByPowerCut() {
	w.dark.parted = w.shardOf(w.first)
	w.cutPower()
	leadsCatalog := func(r *wire.Report) bool { return r.Shard == api.CatalogShard && r.Term != 0 }
	w.await("the catalog", func() bool { return slices.ContainsFunc(w.reports(), leadsCatalog) })
	w.stallBeside()
}

// stallBeside has the machine go dark while some others reboot.
func (w *signUps) stallBeside(rebooted ...*machine) {
	w.dark.crash(true)
	w.dark.held++
	for _, m := range rebooted {
		m.reboot()
	}
	if w.sleep(8 * time.Second); !w.waitsFor(w.shardOf(w.first), w.dark) {
		w.fail("the shard is not stalled")
	}
}

// The index's machines return on snapshots from before a sign-up, whose own shard is stalled by the dark machine.
// The survivors of that shard have only logged the sign-up, or have applied it, or have trimmed it from their change log.
func TestSignUpsGoOnBesideAStalledShardAndTakeNoneOfItsValues(t *testing.T) {
	t.Parallel()
	signUpBesideAStalledShard(t, 1, 0, 1200*time.Millisecond, time.Minute)
}

// The power cut comes soon after the index was made. In some seeds it sets a replica's state back to before that.
func TestSignUpsGoOnThoughAStalledShardHasOnlyLoggedTheIndex(t *testing.T) {
	t.Parallel()
	for seed := uint64(2); seed <= 10; seed++ {
		signUpBesideAStalledShard(t, seed, 0)
	}
}

// One of the stalled shard's two running replicas was down throughout the build, and has no leader to tell it.
func TestSignUpsGoOnThoughAReplicaOfAStalledShardHasMissedTheBuild(t *testing.T) {
	t.Parallel()
	w := &signUps{world: plainWorld(t, 1, func(s *settings) { s.aim = aimAt(fleetSize) })}
	w.load = newWorkload(w.world)
	w.load.byEmail.definition.Shards = 1
	create := &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Name: users, Key: []string{"id"}, Shards: 9}}
	w.operator.alter(&api.AlterRequest{Change: create}, func() {})
	w.await("the table", func() bool { return w.altering == 0 })
	w.rest()
	w.table = w.view.TableNamed(users)
	absent := w.outsideCatalog()[0]
	absent.crash(false)
	absent.held++
	w.load.createIndex(w.load.byEmail)
	w.await("the index", func() bool {
		w.table = w.view.TableNamed(users)
		return len(w.table.Indexes) > 0 && w.table.Indexes[0].State == api.Index_READY
	})
	w.index = w.holders(w.table.Indexes[0].Ranges[0].Shard)
	for id := int64(0); w.dark == nil && id < 1000; id++ {
		holders := w.holders(w.shardOf(id))
		for _, m := range w.outsideCatalog()[1:] {
			if slices.Contains(holders, absent) && slices.Contains(holders, m) && !slices.Contains(w.index, m) {
				w.first, w.dark = id, m
			}
		}
	}
	w.second = w.firstAwayFrom(0, w.dark)
	absent.held--
	if w.stallByPowerCut(); !w.signsUp(w.second, "bob") {
		w.fail("a new value is refused")
	}
}

func signUpBesideAStalledShard(t *testing.T, seed uint64, ages ...time.Duration) {
	for _, age := range ages {
		w := newSignUps(t, seed)
		w.forgetSignUp(age)
		if w.stallByPowerCut(); w.signsUp(w.second, "ada") {
			w.fail("a value of the stalled shard was taken again, %v after its sign-up", age)
		}
		if !w.signsUp(w.second, "bob") {
			w.fail("a new value is refused, %v after the first sign-up", age)
		}
	}
}

// forgetSignUp gives "ada" to the first record, and later sets the index's machines back to before that.
func (w *signUps) forgetSignUp(after time.Duration) {
	snapshots := w.copyDisks(w.index)
	if !w.signsUp(w.first, "ada") {
		w.fail("the first sign-up fails")
	}
	w.sleep(after)
	w.putBack(snapshots)
}

func (w *signUps) takesOnlyNewValues() {
	id := w.firstAwayFrom(w.second+1, w.dark)
	if w.signsUp(id, "ada") {
		w.fail("a value was taken again")
	}
	if !w.signsUp(id, "bob") {
		w.fail("a new value is refused")
	}
}

func TestSignUpsGoOnThoughOneReplicaOfAStalledShardHasStayedUp(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		w := newSignUps(t, 1+seed/2)
		partners := slices.DeleteFunc(w.holders(w.shardOf(w.first)), func(m *machine) bool { return m == w.dark })
		w.forgetSignUp(0)
		w.stallBeside(append(w.index, partners[seed%2])...)
		w.takesOnlyNewValues()
	}
}

func TestSignUpsGoOnThoughAStalledShardHasAnEmptyJoiner(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 3; seed++ {
		w := newSignUps(t, seed)
		w.signsUp(w.first, "ada")
		w.drain(w.dark, time.Hour)
		w.await("a joiner", func() bool { return len(w.view.Shard(w.shardOf(w.first)).Joining) > 0 })
		for _, m := range w.holders(w.shardOf(w.first))[3:] {
			m.parted = w.shardOf(w.first)
		}
		w.stallByPowerCut()
		w.takesOnlyNewValues()
	}
}

// The transaction gives "ada" to the second record, whose shard serves. Its home is the stalled shard.
func TestSignUpsGoOnBesideAnUndecidedTransactionAndTakeNoneOfItsValues(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 3; seed++ {
		w := newSignUps(t, seed)
		snapshots, c := w.copyDisks(w.index), w.newClient("client")
		req := &api.TransactRequest{Writes: []*api.WriteRequest{w.put(w.first, "eve"), w.put(w.second, "ada")}}
		for _, part := range req.Writes {
			req.RequestId, req.Stamped, part.RequestId, part.Stamped = part.RequestId, part.Stamped, nil, false
		}
		c.homeKey = &api.GetRequest{Table: users, Key: fields{"id": w.first}.Encode()}
		record := func(call history.Call, try *wire.Request, reply *wire.Reply, err error) []*history.Op {
			return c.recordTransaction(call, try.GetTransact(), reply.GetTransact(), err)
		}
		c.recordedCall(w.shardOf(w.first), c.restampTransaction(req), record, func(history.Call, *wire.Reply, error) {})
		branch := w.truths[w.shardOf(w.second)].leader().replicas[w.shardOf(w.second)].Machine
		for until := w.now + time.Second; w.now < until && branch.(interface{ OpenTransactions() int }).OpenTransactions() == 0; {
			w.sleep(100 * time.Microsecond)
		}
		w.putBack(snapshots)
		w.stallByPowerCut()
		w.takesOnlyNewValues()
	}
}

// Megabytes of another index's entries come between the unique index's checkpoint and the sign-up that it forgets.
// A late client leaves time for a trim, after which the parts come from the records.
func TestSignUpsGoOnThoughAPendingValueReportTakesSeveralParts(t *testing.T) {
	t.Parallel()
	for _, lateClients := range []bool{true, false} {
		signUpBesideAReportInParts(t, lateClients)
	}
}

func signUpBesideAReportInParts(t *testing.T, lateClients bool) {
	w := newSignUps(t, 1)
	byCity := &api.IndexDefinition{Partition: []string{"city"}, Include: []string{"bio"}, Shards: 1}
	w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_CreateIndex{
		CreateIndex: &api.CreateIndex{Name: &api.IndexName{Table: users, Index: "by_city"}, Definition: byCity},
	}}, func() {})
	w.await("the index", func() bool { return w.altering == 0 })
	w.rest()
	snapshots, c := w.copyDisks(w.index), w.newClient("client")
	replace := func(record fields) {
		put, reply := w.load.newWrite(api.WriteRequest_PUT, users, fields{"id": w.first}, record), (*api.WriteReply)(nil)
		put.IfAbsent = false // The workload draws that at random, and these writes must all succeed.
		c.write(put, func(r *api.WriteReply) { reply = r })
		w.await("the put to succeed", func() bool { return reply != nil })
	}
	w.healed = !lateClients
	for city := range int64(20) {
		replace(fields{"city": city, "bio": strings.Repeat("x", 300_000)})
	}
	replace(fields{"email": "ada"})
	w.healed = false
	w.sleep(1200 * time.Millisecond)
	w.putBack(snapshots)
	w.stallByPowerCut()
	if w.takesOnlyNewValues(); !w.truths[w.shardOf(w.first)].reportedInParts {
		w.fail("no report has taken several parts")
	}
}

// The parent of a split stalls just after its cutover. With the last seed the index also returns on snapshots from before
// that, and so has forgotten a sign-up at a child. With the others, such snapshots would have the index rebuilt.
func TestSignUpsGoOnBesideAParentThatStallsAtItsCutover(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 3; seed++ {
		w := newSignUps(t, seed)
		if seed < 3 {
			w.signsUp(w.first, "ada")
		}
		step := func() *api.ReshardStep { return topology.ParentIn(w.view.TableNamed(users), w.shardOf(w.first)) }
		w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_Reshard{Reshard: &api.Reshard{Table: users, Shards: 18}}}, nil)
		w.await("the step", func() bool { return step() != nil })
		w.await("its cutover", func() bool { return step().GetCutover() != 0 })
		if seed == 3 {
			snapshots := w.copyIndexThatIsHeldUp()
			if !w.signsUp(w.first, "ada") {
				w.fail("the first sign-up fails")
			}
			w.putBack(snapshots)
		}
		w.stallByPowerCut()
		w.table = w.view.TableNamed(users)
		w.takesOnlyNewValues()
	}
}

// copyIndexThatIsHeldUp copies the index's machines once the parents have sealed, and before the index can log that.
// Those machines hold some parents too. If one lost its seal, the index would rightly be rebuilt.
func (w *signUps) copyIndexThatIsHeldUp() map[*machine]*disk {
	for _, m := range w.index {
		m.parted = w.table.Indexes[0].Ranges[0].Shard
	}
	w.sleep(200 * time.Millisecond)
	for _, m := range w.index {
		m.parted = 0
	}
	return w.copyDisks(w.index)
}

// keptByChildren is a split table whose index, and two replicas of whose parent, have been put back on snapshots from before
// a sign-up, which the third has missed. Only the children still have the record, and no change log has its value.
type keptByChildren struct {
	*signUps
	// child has the record, on a machine that has not been put back.
	child     api.ShardID
	snapshots map[*machine]*disk
}

func newKeptByChildren(t *testing.T, seed uint64, adjust ...func(*settings)) *keptByChildren {
	w := &signUps{world: plainWorld(t, seed, append(adjust, func(s *settings) { s.aim = aimAt(fleetSize) })...)}
	w.load = newWorkload(w.world)
	w.load.byEmail.definition.Shards = 1
	create := &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Name: users, Key: []string{"id"}, Shards: 1}}
	w.operator.alter(&api.AlterRequest{Change: create}, func() { w.load.createIndex(w.load.byEmail) })
	w.await("the table", func() bool { return w.altering == 0 })
	w.rest()
	w.table = w.view.TableNamed(users)
	parent, index := w.table.Ranges[0].Shard, w.table.Indexes[0].Ranges[0].Shard
	step := func() *api.ReshardStep { return topology.ParentIn(w.view.TableNamed(users), parent) }
	w.operator.alter(&api.AlterRequest{Change: &api.AlterRequest_Reshard{Reshard: &api.Reshard{Table: users, Shards: 2}}}, nil)
	w.await("the step", func() bool { return step() != nil })
	w.sleep(100 * time.Millisecond)

	holders, children := w.holders(parent), step().Children
	at := slices.IndexFunc(holders, func(m *machine) bool { return m != w.truths[parent].leader().machine })
	holders[at].parted = parent
	snapshots := w.copyDisks(slices.Concat(w.holders(index), holders[:at], holders[at+1:]))
	childOf := func(id int64) api.ShardID {
		return schema.RecordShard(&api.Table{Key: w.table.Key, Ranges: children}, must(schema.ExactKey(w.table, fields{"id": id}.Encode())))
	}
	for !slices.ContainsFunc(w.holders(childOf(w.first)), func(m *machine) bool { return snapshots[m] == nil }) {
		w.first++
	}
	if !w.signsUp(w.first, "ada") {
		w.fail("the sign-up fails")
	}
	w.await("the children to serve", func() bool {
		serves := func(r *wire.Report) bool { return topology.Has(children, r.Shard) && r.Base.GetTableVersion() != 0 }
		return len(slices.DeleteFunc(w.reports(), func(r *wire.Report) bool { return !serves(r) })) >= len(children)
	})
	w.sleep(20 * time.Millisecond)
	w.putBack(snapshots)
	return &keptByChildren{signUps: w, child: childOf(w.first), snapshots: snapshots}
}

func (w *signUps) logIn(email string) (*wire.Reply, error) {
	login := &api.QueryRequest{Table: users, Index: w.table.Indexes[0].Name, Match: fields{"email": email}.Encode()}
	c := w.newClient("client")
	c.timeout = 2 * time.Second
	return c.ask(w.table.Indexes[0].Ranges[0].Shard, &wire.Request{Op: &wire.Request_Query{Query: login}})
}

func (w *keptByChildren) deniesNoLogin() {
	if reply, err := w.logIn("ada"); err == nil && len(reply.GetQuery().GetRecords()) == 0 {
		w.fail("the login is denied")
	}
}

func TestNoLoginIsDeniedWhoseRecordOnlyAChildHasKept(t *testing.T) {
	t.Parallel()
	w := newKeptByChildren(t, 1)
	w.bootAll(w.snapshots)
	w.sleep(5 * time.Second)
	w.deniesNoLogin()
}

// The parent is sealed again, without the sign-up, and the index follows that cutover. Its next inquest asks only the children.
// The one that has the record has no majority, and so cannot refuse its fetches.
func TestNoLoginIsDeniedWhoseRecordOnlyAStalledChildHasKept(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 3; seed++ {
		w := newKeptByChildren(t, seed)
		w.stallChild()
		w.deniesNoLogin()
		if reply, err := w.logIn("nobody"); err != nil || len(reply.GetQuery().GetRecords()) > 0 {
			w.fail("the login of an unknown email gets %v, %v", reply, err)
		}
	}
}

// Before format 7 a child cannot list the values of its records, so the index must wait for it.
func TestNoLoginIsDeniedWhoseRecordAStalledChildCannotList(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 3; seed++ {
		w := newKeptByChildren(t, seed, func(s *settings) { s.format = uint32(version.ScannedValues) - 1 })
		if w.stallChild(); version.Has(w.view.Format, version.ScannedValues) {
			w.fail("the cluster has gone on to format %d", w.view.Format)
		}
		w.deniesNoLogin()
	}
}

// stallChild starts the machines that were put back. The child gets no majority, and then one of those goes dark.
func (w *keptByChildren) stallChild() {
	for _, m := range w.machines {
		m.parted = 0
	}
	holders := w.holders(w.child)
	for _, m := range holders {
		m.parted = w.child
	}
	w.bootAll(w.snapshots)
	w.sleep(4 * time.Second)
	dark := holders[slices.IndexFunc(holders, func(m *machine) bool { return w.snapshots[m] != nil })]
	dark.crash(true)
	dark.held++
	w.sleep(4 * time.Second)
}
