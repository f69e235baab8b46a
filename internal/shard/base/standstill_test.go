package base

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

type laterTerm struct {
	shard.Term
	number    api.Term
	forgotten bool
}

func (laterTerm) View() *topology.View                        { return &topology.View{} }
func (t laterTerm) Number() api.Term                          { return t.number }
func (t laterTerm) MayHaveForgotten([]*wire.Incarnation) bool { return t.forgotten }

func TestWhatALeaderAtAStandstillReads(t *testing.T) {
	table := &api.Table{Name: "t", Version: 1, Ranges: []*api.Range{{Shard: 1}}}
	closing := &wire.BaseCommand{Commit: &wire.Commit{
		Op: wire.Commit_CREATE, Attempt: &wire.Attempt{Term: 2}, TableVersion: 1, Key: []byte("key"), Record: []byte("record"),
		Mutations: []*wire.Mutation{{Shard: 9, Key: []byte("key"), Invalidates: true}},
	}}
	era := &wire.BaseCommand{Resumption: &wire.Resumption{Era: 1, Timeline: 1, Skipped: 1}}
	type commands = []*wire.BaseCommand
	for name, c := range map[string]struct {
		applied, undecided commands
		term               laterTerm
		answers            bool
	}{
		"upkeep":              {undecided: commands{{Age: true}, {Trim: 1}}, answers: true},
		"a revealed change":   {applied: commands{closing, {Revealed: 1 << 62}}, answers: true},
		"a hidden change":     {applied: commands{closing}},
		"an undecided change": {undecided: commands{closing}},
		"a prepared branch":   {applied: commands{prepare("a")}},
		"an undecided branch": {undecided: commands{prepare("a")}},
		"a definition":        {undecided: commands{{Define: table}}},
		"an undecided era":    {undecided: commands{era}},
		"an unreconciled era": {applied: commands{era}},
		"two reboots":         {term: laterTerm{forgotten: true}},
		"a give-up":           {term: laterTerm{number: shard.FirstTermAfter(1)}},
	} {
		m := Open(1, memkv.New().Space(1), nil, Options{}).(*machine)
		m.Begin(2)
		for _, command := range append(commands{{Define: table}}, c.applied...) {
			m.Apply(wire.Encode(command))
		}
		var undecided [][]byte
		for _, command := range c.undecided {
			undecided = append(undecided, wire.Encode(command))
		}
		answered := false
		read := &wire.Request{Op: &wire.Request_Read{Read: &wire.Read{Keys: [][]byte{[]byte("key")}}}}
		req := shard.NewRequest(read, shard.Address{}, 0, func(reply *wire.Reply) { answered = reply.Error == nil })
		c.term.number += 3
		if reader := m.ReadBeside(c.term, undecided); reader != nil && reader.Takes(req) {
			reader.Answer(req)
		}
		if answered != c.answers {
			t.Errorf("beside %s: answered is %v", name, answered)
		}
	}
}
