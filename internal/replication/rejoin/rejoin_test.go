package rejoin

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// TestScenarios plays each file in testdata; -rewrite records the outputs. Replicas are letters, and
// a list of them is a word, such as abc. A process is named after its replica: a, or a2 for a twin.
//
//	start abc                   these are the voters, and each has a process that has forgotten nothing
//	set P... [FACT...]          what processes have on disk, or hear from the catalog: see process.set
//	down [abc]                  whose nodes seem to be down
//	recover P [nonce=] [current] [damaged] [former-end=] [same-boot] [target-holds]
//	ask P Q [late]              P's question reaches Q. The answer reaches P at once, or else at "deliver P"
//	ask-node P q view=          the node of q, which has not heard of it, is asked in its place
//	tell P Q                    Q merges P's vector
//	give-up P q version=        P hears that an operator has given q up
//	awaited-nodes P             the nodes that P waits for, by number
//	deleted P                   whom P gives up by itself
//	vote P last=                whether P may vote for such a log
//	heeds P Q                   whether P takes Q's messages
//	show P...                   how they stand now, and whom they ask
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := &scenario{processes: map[string]*process{}}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string { return s.step(t, d) })
	})
}

type scenario struct {
	founders  []*api.Member
	processes map[string]*process
	down      string
}

// process stands in for package replica.
type process struct {
	*State
	Facts
	name  string
	term  api.Term
	start Start
	late  []*wire.RejoinAnswer
	// asked holds the process of each replica that it has last asked, and heard the last answer.
	asked map[api.ReplicaID]*process
	heard map[api.ReplicaID]*wire.RejoinAnswer
}

func (s *scenario) step(t *testing.T, d *datadriven.TestData) string {
	var words []string
	values := map[string]string{}
	for _, arg := range d.CmdArgs {
		switch {
		case len(arg.Vals) > 0:
			values[arg.Key] = arg.Vals[0]
		case d.Cmd == "set" && len(arg.Key) > len("a2"): // It is a fact, and no process.
			values[arg.Key] = "true"
		default:
			words = append(words, arg.Key)
		}
	}
	switch d.Cmd {
	case "start":
		s.founders = members(words[0])
		return ""
	case "down":
		s.down = strings.Join(words, "")
		return ""
	case "set":
		for _, name := range words {
			s.process(name).set(t, values)
		}
		return ""
	case "show":
		var lines []string
		for _, name := range words {
			p := s.process(name)
			lines = append(lines, p.advance()+list("; asks ", p.toAsk(p.Facts)))
		}
		return strings.Join(lines, "\n")
	}

	p := s.process(words[0])
	switch d.Cmd {
	case "recover":
		target := p.start.Target
		p.start.Nonce, p.start.Disk = number(values["nonce"]), Disk{Current: d.HasArg("current"), Damaged: d.HasArg("damaged")}
		if d.HasArg("same-boot") {
			p.start.Target = target
		}
		if d.HasArg("former-end") {
			end := position(values["former-end"])
			p.start.FormerEnd = &wire.LogEnd{Term: end.Term, Index: end.Index}
		}
		start := p.start
		start.TargetHolds = d.HasArg("target-holds")
		p.recover(start)
	case "ask":
		other := s.process(words[1])
		p.late, p.asked[other.self] = append(p.late, other.answer(p)), other
		if d.HasArg("late") {
			return ""
		}
		p.deliver(len(p.late) - 1)
	case "deliver":
		p.deliver(0)
	case "ask-node":
		absent := replica(words[1])
		if number(values["view"]) >= p.listedBy(p.Facts, absent) {
			return "no answer"
		}
		p.answered(&wire.RejoinAnswer{From: absent, Vector: p.Vector(), Absent: true}, p.Facts)
	case "tell":
		other := s.process(words[1])
		other.merge(p.self, p.Vector())
		return other.advance()
	case "give-up":
		p.markGivenUp(replica(words[1]), number(values["version"]))
		if p.InRaft() && p.mustRecover(p.Facts, p.start.Changes) {
			p.recover(p.start)
		}
	case "awaited-nodes":
		var nodes []api.NodeID
		for _, m := range p.waitingFor(p.Facts) {
			nodes = append(nodes, m.Node)
		}
		return fmt.Sprint(nodes)
	case "deleted":
		return list("", p.deletedVoters(p.Facts))
	case "vote":
		return fmt.Sprint(p.MayVoteFor(position(values["last"])))
	case "heeds":
		return fmt.Sprint(p.InRaft() && p.Hash() == s.process(words[1]).Hash())
	default:
		t.Fatalf("%s: unknown command", d.Pos)
	}
	p.askAgain()
	return p.advance()
}

// process returns the one of a name. A new one has the disk that a founder starts with.
func (s *scenario) process(name string) *process {
	if s.processes[name] == nil {
		s.processes[name] = &process{name: name, asked: map[api.ReplicaID]*process{}, heard: map[api.ReplicaID]*wire.RejoinAnswer{}, term: 1, start: Start{Disk: Disk{Current: true}}, State: resume(replica(name), nil), Facts: Facts{
			Node: api.NodeID(replica(name)), Group: &wire.Group{Voters: s.founders, Index: 1}, Last: Position{1, 1}, Plan: &api.Shard{Members: s.founders, Version: 1},
			Lost: func(api.NodeID) bool { return false },
			Down: func(node api.NodeID) bool { return strings.Contains(s.down, letter(api.ReplicaID(node))) },
		}}
	}
	return s.processes[name]
}

// set takes a version along with a group or a plan. It serves as the group's index too.
func (p *process) set(t *testing.T, facts map[string]string) {
	version := number(facts["version"])
	for key, value := range facts {
		switch key {
		case "term":
			p.term = api.Term(number(value))
		case "last":
			p.Last = position(value)
		case "voters":
			p.Group = &wire.Group{Voters: members(value), Learners: members(facts["learners"]), Index: version, PlacementVersion: version}
			_, sealed := facts["sealed"]
			p.Group.Unsealed = !sealed
			if demoted := facts["demoted"]; demoted != "" {
				p.Group.Demoted = replica(demoted)
			}
			if joint := members(facts["joint"]); len(joint) == 2 {
				p.Group.Outgoing, p.Group.Incoming = joint[0].Replica, joint[1].Replica
			}
			for _, m := range members(facts["former"]) {
				p.Group.Former = append(p.Group.Former, m.Replica)
			}
			if removed := facts["removed"]; removed != "" {
				p.Group.Removed = members(removed)[0]
			}
		case "plan":
			p.Plan = &api.Shard{Members: members(value), Version: version}
			for _, m := range p.Plan.Members {
				m.Leaving = strings.Contains(facts["leaving"], letter(m.Replica))
			}
			p.start.PlanVersion = version
		case "confirmed":
			p.PlanMayBeOld = value == "false"
		case "removals":
			for _, m := range members(value) {
				p.Plan.Removals = append(p.Plan.Removals, &api.Removal{Replica: m.Replica, Node: m.Node, Version: version})
			}
		case "led":
			p.Led = true
		case "hearsay":
			p.PlanIsHearsay = true
		case "promoting":
			p.start.Changes.Promoted = []*wire.GroupChange{{Member: members(value)[0], PlacementVersion: version}}
		case "removing":
			p.start.Changes.Removed = []api.ReplicaID{replica(value)}
		case "version", "removed", "demoted", "sealed", "former", "leaving", "joint", "learners":
		default:
			t.Fatalf("unknown fact %s", key)
		}
	}
}

func (p *process) answer(asker *process) *wire.RejoinAnswer {
	p.merge(asker.self, asker.Vector())
	p.noteMet(&api.Member{Replica: asker.self, Node: asker.Node})
	a := &wire.RejoinAnswer{
		From: p.self, Vector: p.Vector(), Term: p.term, Group: p.Group, Current: p.start.Current, Damaged: p.start.Damaged, FormerEnd: p.formerEnd(p.start.Disk),
		Promoted: p.start.Changes.Promoted, Removed: p.start.Changes.Removed, Target: p.start.Target,
	}
	if contains(p.Group.Voting(), p.self) {
		a.LastTerm, a.LastIndex = p.Last.Term, p.Last.Index
	} else {
		a.Unled = &wire.LogEnd{Term: p.Last.Term, Index: p.Last.Index}
	}
	return a
}

// askAgain renews the answers that a third replica's new incarnation has made void, as a real replica does at once.
func (p *process) askAgain() {
	ask := func(from api.ReplicaID) {
		p.late = append(p.late, p.asked[from].answer(p))
		p.deliver(len(p.late) - 1)
	}
	all, renewed := slices.Sorted(maps.Keys(p.heard)), false
	for _, from := range all {
		theirs := vector(p.heard[from].Vector)
		same := func(id api.ReplicaID) bool { return compare(theirs.of(id), p.vector.of(id)) == 0 }
		if p.Phase() == Recovering && theirs.hash() != p.Hash() && same(from) && same(p.self) && !p.Down(p.asked[from].Node) {
			ask(from)
			renewed = true
		}
	}
	for _, from := range all {
		if renewed && p.discounts(from) {
			ask(from)
		}
	}
}

func (p *process) deliver(at int) {
	a := p.late[at]
	p.late = slices.Delete(p.late, at, at+1)
	p.heard[a.From] = a
	p.merge(a.From, a.Vector)
	p.noteMet(&api.Member{Replica: a.From, Node: api.NodeID(a.From)})
	if p.answered(a, p.Facts) {
		p.recover(p.start)
	}
}

// advance returns a line such as "a#2 recovering; waits for bc", where 2 is the replica's latest incarnation.
func (p *process) advance() string {
	switch {
	case p.mustAskAgain(p.Facts):
		p.State.askAgain(p.Facts)
	case p.targetMayBeLost(p.Facts):
		p.recover(p.start)
	}
	term := p.State.advance(p.Facts)
	if p.Phase() == Normal {
		p.start.Disk = Disk{Current: true}
	} else if target := p.targetEnd(); target != nil {
		p.start.Target = target
	}
	line := p.name
	if i := p.vector.of(p.self); i != nil && p.Phase() != GivenUp {
		line += fmt.Sprint("#", i.Number)
	}
	line += " " + p.Phase().String()
	if term != 0 {
		p.term = max(p.term, term)
		line += fmt.Sprint("; enters term ", term)
	}
	if lender := p.toFetchFrom(p.Facts); lender != 0 {
		line += "; fetches from " + letter(lender)
	}
	if p.PlanMayBeOld && p.lacksOnlyPlan(p.Facts) {
		line += "; needs the latest plan"
	}
	return line + list("; waits for ", p.waitingFor(p.Facts))
}

func list(prefix string, of []*api.Member) string {
	if len(of) == 0 {
		return ""
	}
	var letters []string
	for _, m := range of {
		letters = append(letters, letter(m.Replica))
	}
	slices.Sort(letters)
	return prefix + strings.Join(letters, "")
}

func replica(name string) api.ReplicaID   { return api.ReplicaID(name[0]-'a') + 1 }
func letter(replica api.ReplicaID) string { return string(rune('a' + replica - 1)) }

func members(word string) (all []*api.Member) {
	for i := range word {
		id := replica(word[i:])
		all = append(all, &api.Member{Replica: id, Node: api.NodeID(id)})
	}
	return all
}

// number is 0 for a value that is left out.
func number(value string) (n uint64) {
	_, _ = fmt.Sscan(value, &n)
	return n
}

// position reads TERM/INDEX.
func position(value string) Position {
	term, index, _ := strings.Cut(value, "/")
	return Position{api.Term(number(term)), number(index)}
}
