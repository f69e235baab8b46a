package router

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

const shard = 7

// driver calls a shard on nodes 1 to 3, of which 1 should lead, by the client's policy.
type driver struct {
	*Router
	t       *testing.T
	now     time.Duration
	view    *topology.View
	health  map[api.NodeID]Health
	detours map[api.NodeID]api.NodeID
	// sent holds the tries that the test has not yet taken, and wakings counts the ticks.
	sent    []sent
	wakings int
}

type sent struct {
	*request
	Try
}

type request struct {
	Call
	driver *driver
	done   bool
	err    *api.Error
}

func newDriver(t *testing.T) *driver {
	listed := &api.Shard{Id: shard, PreferredLeader: 1, Members: []*api.Member{{Node: 1}, {Node: 2}, {Node: 3}}}
	d := &driver{t: t, health: map[api.NodeID]Health{}, view: new(topology.View).Apply(&api.Delta{Version: 1, Shards: []*api.Shard{listed}})}
	d.Router = New(ClientPolicy, d, rand.New(rand.NewPCG(1, 2)))
	return d
}

func (d *driver) View() *topology.View           { return d.view }
func (d *driver) Health(node api.NodeID) Health  { return d.health[node] }
func (d *driver) Via(node api.NodeID) api.NodeID { return d.detours[node] }
func (d *driver) RefreshView()                   {}

func (r *request) Withdraw(Try)        {}
func (r *request) Done(err *api.Error) { r.done, r.err = true, err }

func (r *request) Send(t Try) (uint64, *api.Error) {
	r.driver.sent = append(r.driver.sent, sent{r, t})
	return 0, nil
}

func (d *driver) start(c Call) *request {
	r := &request{Call: c, driver: d}
	r.Request, r.Shard, r.Timeout = r, shard, 5*time.Second
	d.Start(&r.Call, d.now)
	return r
}

func (d *driver) take() (all []sent) {
	all, d.sent = d.sent, nil
	return all
}

// expect takes the tries that have been sent, which must have gone to these nodes.
func (d *driver) expect(hops ...api.NodeID) []sent {
	d.t.Helper()
	all := d.take()
	if !slices.EqualFunc(all, hops, func(s sent, hop api.NodeID) bool { return s.Hop() == hop }) {
		d.t.Fatalf("sent %v, want tries at %v", all, hops)
	}
	return all
}

func (d *driver) answer(s sent, err *api.Error) {
	d.Answered(&s.Call, Answer{Node: s.Node, Via: s.Via, Err: err}, d.now)
}

// tick goes to the next time that the router asks for.
func (d *driver) tick() {
	d.now = max(d.now, d.Next())
	d.wakings++
	d.Tick(d.now)
}

func notLeader(hint api.NodeID) *api.Error {
	return &api.Error{Code: api.Error_NOT_LEADER, Leader: hint}
}

func TestTheWorkOfAnOutageDoesNotGrowWithTheCallsThatWait(t *testing.T) {
	for _, calls := range []int{1, 10_000} {
		d, tries := newDriver(t), 0
		var all []*request
		for range calls {
			all = append(all, d.start(Call{}))
		}
		for ; d.now < 4*time.Second; d.tick() {
			for _, s := range d.take() {
				tries++
				d.answer(s, notLeader(0))
			}
		}
		// A probe asks three replicas, every 5 ms at most.
		if probes := int(d.now / (5 * time.Millisecond)); tries > calls+3*probes || d.wakings > probes {
			t.Errorf("%d calls made %d tries, in %d ticks", calls, tries, d.wakings)
		}
		for d.Next() != Never {
			if len(d.sent) == 0 {
				d.tick()
			}
			for _, s := range d.take() {
				switch {
				case s.done:
				case s.Node == 3:
					d.answer(s, nil)
				default:
					d.answer(s, notLeader(3))
				}
			}
		}
		if slices.ContainsFunc(all, func(r *request) bool { return !r.done || r.err != nil }) {
			t.Errorf("of %d calls, some did not reach the new leader", calls)
		}
	}
}

func TestReplicasThatNameEachOtherDoNotSendAllCallsToAndFro(t *testing.T) {
	const calls = 1000
	d, tries := newDriver(t), 0
	for range calls {
		d.start(Call{})
	}
	for ; d.now < time.Second; d.tick() {
		for len(d.sent) > 0 {
			for _, s := range d.take() {
				tries++
				d.answer(s, notLeader(s.Node%2+1))
			}
		}
	}
	if most := calls*(freeRedirects+2) + 3*d.wakings; tries > most {
		t.Errorf("%d tries, and %d is the most", tries, most)
	}
}

func TestASlowFollowerDoesNotLeadBackToTheLostNode(t *testing.T) {
	d := newDriver(t)
	d.health[1] = Suspect
	d.start(Call{})
	tries := d.expect(1, 2, 3)
	d.answer(tries[2], notLeader(2))
	d.start(Call{})
	d.answer(d.expect(2)[0], notLeader(3))
	d.take()
	d.Answered(&tries[0].Call, Answer{Node: 2, Err: notLeader(1)}, d.now)
	d.take()
	d.start(Call{})
	d.expect(3)
}

func TestAFollowersAnswerDoesNotMakeItTheLeader(t *testing.T) {
	d := newDriver(t)
	d.health[1] = Suspect
	r := d.start(Call{Hedge: true})
	d.expect(1, 2)
	d.Answered(&r.Call, Answer{Node: 2, Follower: true}, d.now)
	d.health[1] = Up
	d.start(Call{})
	d.expect(1)
	if !r.done || r.err != nil {
		t.Errorf("the hedged call got %v", r.err)
	}
}

func TestAFirstTrysResultEndsAWriteWhoseRetryIsStillOut(t *testing.T) {
	for _, result := range []*api.Error{nil, {Code: api.Error_DUPLICATE, Logged: true}} {
		d := newDriver(t)
		r := d.start(Call{Write: true})
		d.tick()
		tries := d.expect(1, 2, 3)
		d.answer(tries[0], result)
		if !r.done || r.err != result || tries[0].Retry || !tries[1].Retry {
			t.Errorf("the first try's result %v: ended %t, with %v", result, r.done, r.err)
		}
	}
}

// On a slow network each try's refusal would meet a fresh probe, and the write would end in doubt.
func TestAWriteThatWasRefusedBesideAProbeAsksForALoggedResult(t *testing.T) {
	d := newDriver(t)
	d.start(Call{Write: true})
	d.tick()
	tries := d.expect(1, 2, 3)
	d.answer(tries[0], &api.Error{Code: api.Error_DUPLICATE})
	d.answer(tries[1], notLeader(1))
	d.answer(tries[2], notLeader(1))
	for len(d.sent) == 0 {
		d.tick()
	}
	if next := d.take()[0]; next.Node != 1 || !next.Retry {
		t.Errorf("then it sent %+v", next.Try)
	}
}

func TestAForwardedWriteIsARetryAndStaysInDoubt(t *testing.T) {
	d := newDriver(t)
	d.health[1] = Suspect
	d.start(Call{})
	for ; d.via(1) == 0; d.tick() {
		for _, s := range d.take() {
			if s.Node == 2 {
				d.answer(s, notLeader(1))
			}
		}
	}
	if d.now < bypassAfter {
		t.Errorf("the leader was bypassed after %v", d.now)
	}
	d.take()
	r := d.start(Call{Write: true})
	tries := d.expect(2, 1)
	d.answer(tries[0], notLeader(0))
	d.answer(tries[1], notLeader(0))
	for _, s := range d.take() {
		d.answer(s, notLeader(0))
	}
	d.Abort(&r.Call, r.TimedOut())
	if tries[0].Node != 1 || !tries[0].Retry || r.err.GetCode() != api.Error_OUTCOME_UNKNOWN {
		t.Errorf("sent %+v, and ended with %v", tries[0].Try, r.err)
	}
}

func TestAShardWithNoReplicaInReachIsFoundByTheDriversDetours(t *testing.T) {
	const own = 9
	d := newDriver(t)
	d.health = map[api.NodeID]Health{1: Suspect, 2: Suspect, 3: Suspect}
	r := d.start(Call{})
	d.expect(1, 2, 3)
	d.detours = map[api.NodeID]api.NodeID{2: own, 3: own} // Node 1 is dead.
	d.tick()
	tries := d.expect(own, own)
	if d.answer(tries[0], notLeader(3)); r.done {
		t.Fatal("a follower has ended the call")
	}
	if d.answer(tries[1], nil); !r.done || r.err != nil {
		t.Fatalf("the call has not succeeded: %v", r.err)
	}
	d.take()
	d.start(Call{})
	if first := d.take()[0]; first.Node != 3 || first.Via != own {
		t.Errorf("the next call goes to %+v", first.Try)
	}
}

// Only the last replica leads, the first is dead, and of the two other nodes only one reaches the rest.
func TestAClientThatReachesNoReplicaIsServedByWayOfAnotherNode(t *testing.T) {
	for _, last := range []api.NodeID{3, 5} {
		d := newDriver(t)
		listed := &api.Shard{Id: shard, PreferredLeader: 1}
		for node := api.NodeID(1); node <= last; node++ {
			listed.Members, d.health[node] = append(listed.Members, &api.Member{Node: node}), Suspect
		}
		d.view = d.view.Apply(&api.Delta{Since: 1, Version: 2, Shards: []*api.Shard{listed}, Nodes: []*api.Node{{Id: 8}, {Id: 9}}})
		for call := range 3 {
			began, r := d.now, d.start(Call{Write: true})
			for !r.done {
				if len(d.sent) == 0 {
					d.tick()
				}
				for _, s := range d.take() {
					switch {
					case s.Via != 9 || s.Node == 1 || r.done || r.find(s.Node, s.Via) < 0:
					case s.Node == last:
						d.answer(s, nil)
					default:
						d.answer(s, notLeader(last))
					}
				}
			}
			if r.err != nil || call > 0 && d.now > began {
				t.Fatalf("with %d replicas, call %d ended after %v with %v", last, call, d.now-began, r.err)
			}
			d.take()
		}
	}
}

// A key without the right is refused at the door, and so never in the log.
func TestARefusedWriteWaitsAMomentForTheProbeThatKeepsItInDoubt(t *testing.T) {
	forbidden := api.Errorf(api.Error_FORBIDDEN, "no")
	for delay, want := range map[time.Duration]api.Error_Code{500 * time.Millisecond: api.Error_FORBIDDEN, Never: api.Error_OUTCOME_UNKNOWN} {
		d := newDriver(t)
		r := d.start(Call{Write: true})
		d.tick()
		for slow := []sent{}; !r.done; d.tick() {
			for _, s := range d.take() {
				if s.Node == 3 {
					slow = append(slow, s)
				} else if !r.done {
					d.answer(s, forbidden)
				}
			}
			if d.now >= delay && len(slow) > 0 && !r.done {
				d.answer(slow[0], forbidden)
				slow = nil
			}
			if r.done {
				break
			}
		}
		if r.err.GetCode() != want || d.now > 2*time.Second {
			t.Errorf("with a follower that answers after %v, it ended at %v with %v", delay, d.now, r.err)
		}
	}
}

// The nodes in the middle hold what they forward, in memory that the caller needs for its live shards.
func TestTheCallsThatWaitForADeadShardAreNotAllForwarded(t *testing.T) {
	d := newDriver(t)
	d.health[1], d.health[2], d.health[3] = Down, Down, Down
	d.view = d.view.Apply(&api.Delta{Since: 1, Version: 2, Nodes: []*api.Node{{Id: 8}, {Id: 9}}})
	forwarded := 0
	for d.now < 3*time.Second {
		d.start(Call{Write: true})
		d.tick()
		for _, s := range d.take() {
			if s.Via != 0 {
				forwarded++
			}
		}
	}
	if forwarded == 0 || forwarded > 30 {
		t.Errorf("%d tries were forwarded in %v", forwarded, d.now)
	}
}

func TestACrowdOfLostLeadersIsSoughtPromptlyUnlessNoneHasEverAnswered(t *testing.T) {
	for _, answered := range []bool{true, false} {
		d, delta := newDriver(t), &api.Delta{Version: 1}
		for id := range api.ShardID(2 * crowd) {
			delta.Shards = append(delta.Shards, &api.Shard{Id: id, PreferredLeader: 1, Members: d.view.Shard(shard).Members})
		}
		d.view = new(topology.View).Apply(delta)
		d.policy.OutageProbeInterval, d.policy.Budgeted = time.Second, false // as between shards
		callAll := func() {
			for _, s := range delta.Shards {
				r := &request{Call: Call{Shard: s.Id, Timeout: time.Minute}, driver: d}
				r.Request = r
				d.Start(&r.Call, d.now)
			}
		}
		if answered {
			callAll()
			for _, s := range d.take() {
				d.answer(s, nil)
			}
		}
		late := 0
		for callAll(); d.now < 100*time.Millisecond; d.tick() {
			for _, s := range d.take() {
				if d.answer(s, notLeader(0)); d.now > 75*time.Millisecond {
					late++
				}
			}
		}
		if prompt := late > 0; prompt != answered {
			t.Errorf("with answered %v, there were %d tries after the first few probes", answered, late)
		}
	}
}

func TestAWriteThatIsInDoubtGoesOnAtAChildAsARetry(t *testing.T) {
	d := newDriver(t)
	r := d.start(Call{Write: true})
	d.expect(1)
	if again, retry := d.Relocate(&r.Call, &topology.View{}, &api.Shard{}); !again || !retry {
		t.Errorf("it goes on: %t, and as a retry: %t", again, retry)
	}
}

// The leader's lane hangs, so its node is up, and it never says that another leads.
func TestALiveLeaderThatAnswersNothingIsDoubtedInTheEnd(t *testing.T) {
	d := newDriver(t)
	d.policy.ProbeLive, d.health[1] = false, Up
	r := d.start(Call{})
	for ; !r.done; d.tick() {
		for _, s := range d.take() {
			if s.Node == 2 {
				if d.answer(s, nil); d.now < doubtLiveAfter {
					t.Errorf("it was doubted after only %v", d.now)
				}
				return
			}
		}
	}
	t.Errorf("the call got %v", r.err)
}

// The node in the middle refuses at once, since the leader has left the cluster. The followers know of a new one.
func TestABypassToALeaderThatIsGoneIsGivenUp(t *testing.T) {
	d := newDriver(t)
	d.health[1] = Suspect
	d.start(Call{})
	for ; d.via(1) == 0; d.tick() {
		for _, s := range d.take() {
			if s.Node == 2 {
				d.answer(s, notLeader(1))
			}
		}
	}
	for _, c := range d.Calls() {
		d.Abort(c, c.TimedOut())
	}
	d.take()
	began, r := d.now, d.start(Call{})
	for !r.done {
		if len(d.sent) == 0 {
			d.tick()
		}
		for _, s := range d.take() {
			switch {
			case r.done, s.Node == 1 && s.Via == 0:
			case s.Node == 1:
				d.answer(s, api.Errorf(api.Error_UNAVAILABLE, "this node knows of no node 1 to forward to"))
			case s.Node == 2:
				d.answer(s, notLeader(3))
			default:
				d.answer(s, nil)
			}
		}
	}
	if took := d.now - began; r.err != nil || took > 50*time.Millisecond {
		t.Errorf("the call ended after %v with %v", took, r.err)
	}
}

// Node 1 is cut off from its peers, and the driver cannot tell a leader's answers to these calls from a follower's.
func TestALeaderIsFoundByCallsThatAFollowerCanServe(t *testing.T) {
	for _, named := range []api.NodeID{0, 3} {
		d, refused := newDriver(t), 0
		var all []*request
		for range 100 {
			all = append(all, d.start(Call{Hedge: true}))
			for len(d.sent) > 0 {
				for _, s := range d.take() {
					switch {
					case s.done:
					case s.Node == 1:
						refused++
						d.answer(s, notLeader(0))
					default:
						d.Answered(&s.Call, Answer{Node: s.Node, Follower: true, Leader: named}, d.now)
					}
				}
			}
		}
		if waits := slices.ContainsFunc(all, func(r *request) bool { return !r.done }); waits || refused > 3 {
			t.Errorf("with node %d named, the cut-off node was asked %d times, and calls wait: %t", named, refused, waits)
		}
	}
}

func TestAnOptionalCallEndsIfItsShardIsOutButNotIfThatIsSlow(t *testing.T) {
	for health, want := range map[Health]bool{Up: false, Suspect: true} {
		d := newDriver(t)
		d.health = map[api.NodeID]Health{1: health, 2: health, 3: health}
		r := d.start(Call{Hedge: true, Optional: true})
		for !r.done {
			d.tick()
		}
		if out := r.err == ErrShardOut && d.now <= ClientPolicy.SlowAfter; out != want {
			t.Errorf("with nodes of health %d it ended after %v with %v", health, d.now, r.err)
		}
	}
}

// Each of many clients has one call at a time for each of its shards, so none can share its probes.
func TestLoneCallsThatWaitForLongSendFewProbes(t *testing.T) {
	const calls = 20
	for name, leaderless := range map[string]bool{"no leader": true, "a slow leader": false} {
		d, tries := newDriver(t), 0
		for range calls {
			for r := d.start(Call{}); !r.done; d.tick() {
				for _, s := range d.take() {
					if tries++; leaderless {
						d.answer(s, notLeader(0))
					} else if s.Node != 1 {
						d.answer(s, notLeader(1))
					}
				}
			}
		}
		if most := map[bool]int{true: 40, false: 20}[leaderless]; tries > calls*most {
			t.Errorf("with %s, a call made %d tries in its 5 s", name, tries/calls)
		}
	}
}

func TestANodeThatAsksToBeAvoidedGetsProbesOnlyIfNoOtherIsInReach(t *testing.T) {
	d := newDriver(t)
	d.health[1] = Suspect
	d.Avoid(2, func(api.ShardID) bool { return true }, d.now)
	d.start(Call{})
	d.expect(1, 3)
	d.health[3] = Suspect
	d.tick()
	d.expect(2)
}

func TestALeaderIsLearntFromItsRefusal(t *testing.T) {
	d := newDriver(t)
	d.health[1] = Suspect
	r := d.start(Call{})
	d.expect(1, 2, 3)
	d.Answered(&r.Call, Answer{Node: 3, Leader: 3, Err: &api.Error{Code: api.Error_OVERLOADED}}, d.now)
	if r.err.GetCode() != api.Error_OVERLOADED {
		t.Errorf("the call has ended: %t, with %v", r.done, r.err)
	}
	d.start(Call{})
	d.expect(3)
}

func TestAWriteIsNotPutInDoubtAtANodeThatHasLongBeenSilent(t *testing.T) {
	d := newDriver(t)
	d.health[1], d.now = Suspect, time.Second
	d.HealthChanged(1, d.now)
	d.now += passSilentAfter
	first := d.start(Call{Write: true})
	d.answer(d.expect(2)[0], notLeader(1)) // It does lead, and only this client cannot reach it.
	d.expect(1, 2, 3)
	d.Abort(&first.Call, first.TimedOut())
	d.start(Call{Write: true})
	if next := d.take()[0]; next.Node != 1 {
		t.Errorf("a leader that was named again is passed over for node %d", next.Node)
	}
}

func TestAWriteIsNotProbedAtASilentNodeInThePlaceOfAnAvoidedOne(t *testing.T) {
	d := newDriver(t)
	d.health[3] = Suspect
	d.Avoid(2, func(api.ShardID) bool { return true }, d.now)
	r := d.start(Call{Write: true})
	d.tick()
	if d.answer(d.expect(1)[0], &api.Error{Code: api.Error_OVERLOADED}); r.err.GetCode() != api.Error_OVERLOADED {
		t.Errorf("it has ended: %t, with %v", r.done, r.err)
	}
}

func TestAClientThatHasSpentItsProbesStillFindsALeaderSoon(t *testing.T) {
	for electedAt := time.Second; electedAt < 4*time.Second; electedAt += 130 * time.Millisecond {
		d := newDriver(t)
		d.spent = callsPerProbe*mostSavedProbes + 1
		r := d.start(Call{})
		for !r.done {
			if len(d.sent) == 0 {
				d.tick()
			}
			for _, s := range d.take() {
				if s.Node == 3 && d.now >= electedAt {
					d.answer(s, nil)
				} else if !r.done {
					d.answer(s, notLeader(0))
				}
			}
		}
		// Its own pause of 0.8 s ends at the route's next turn to probe.
		if late := d.now - electedAt; r.err != nil || late > 900*time.Millisecond {
			t.Errorf("a leader that was elected at %v was found %v later, with %v", electedAt, late, r.err)
		}
	}
}
