package base

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

// prepare returns the command of a branch that creates the record "key", with a value at index shard 9.
func prepare(value string) *wire.BaseCommand {
	gain := &wire.Mutation{Shard: 9, Key: []byte(value + "key"), RecordAt: uint32(len(value))}
	return &wire.BaseCommand{Txn: &wire.TxnCommand{Prepare: &wire.TxnBranch{
		Id:     &wire.TxnID{},
		Change: &wire.Commit{Attempt: &wire.Attempt{Term: 2}, TableVersion: 1, Mutations: []*wire.Mutation{gain}},
		Parts:  []*wire.Commit{{Op: wire.Commit_CREATE, Key: []byte("key"), Record: []byte("record")}},
	}}}
}

func TestAPendingValueReportListsTheValuesOfPreparedBranches(t *testing.T) {
	index := &api.Index{
		Build: 1, State: api.Index_READY, Ranges: []*api.Range{{Shard: 9}},
		Definition: &api.IndexDefinition{Partition: []string{"email"}, Unique: true},
	}
	table := &api.Table{Name: "t", Version: 1, Ranges: []*api.Range{{Shard: 1}}, Indexes: []*api.Index{index}}
	m := Open(1, memkv.New().Space(1), nil, Options{}).(*machine)
	m.Begin(2)
	m.Apply(wire.Encode(&wire.BaseCommand{Define: table}))
	m.Apply(wire.Encode(prepare("applied")))
	said := m.ListPending(9, &wire.ListPending{Build: 1}, slices.Values([][]byte{wire.Encode(prepare("logged"))}))
	if got := fmt.Sprintf("%s", said.GetValues()); got != "[applied logged]" {
		t.Errorf("the pending-value report is %v", said)
	}
}

// These are the rules of model/pendingvalues_log.pml.
func TestWhichLoggedDefinitionsAPendingValueReportReadsPast(t *testing.T) {
	index := &api.Index{
		Build: 1, State: api.Index_READY, Ranges: []*api.Range{{Shard: 9}},
		Definition: &api.IndexDefinition{Partition: []string{"email"}, Unique: true},
	}
	define := func(version uint64, owner api.ShardID, indexes ...*api.Index) []byte {
		table := &api.Table{Name: "t", Version: version, Ranges: []*api.Range{{Shard: owner}}, Indexes: indexes}
		return wire.Encode(&wire.BaseCommand{Define: table})
	}
	for name, c := range map[string]struct {
		// Only the first command of the log is applied.
		log          [][]byte
		listsPending bool
	}{
		"keeps the build":                {[][]byte{define(2, 1, index), define(3, 1, index)}, true},
		"adds the build":                 {[][]byte{define(2, 1), define(3, 1), define(4, 1, index)}, true},
		"is from before the build":       {[][]byte{define(1, 1), wire.Encode(&wire.BaseCommand{Load: &wire.Load{}})}, true},
		"precedes a reconciliation":      {[][]byte{define(2, 1, index), wire.Encode(&wire.BaseCommand{Reconciled: true})}, true},
		"lacks the build":                {[][]byte{define(2, 1), define(3, 1)}, false},
		"is outdated, and has the build": {[][]byte{define(3, 1), define(2, 1, index)}, false},
		"removes the build for a while":  {[][]byte{define(2, 1, index), define(3, 1), define(4, 1, index)}, false},
		"gives the records to a child":   {[][]byte{define(2, 1, index), define(3, 5, index)}, false},
	} {
		m := Open(1, memkv.New().Space(1), nil, Options{}).(*machine)
		m.Begin(2)
		m.Apply(c.log[0])
		if ok := m.ListPending(9, &wire.ListPending{Build: 1, BuildingIn: 2}, slices.Values(c.log[1:])) != nil; ok != c.listsPending {
			t.Errorf("past a definition that %s, the replica reports pending values: %t", name, ok)
		}
	}
}

// A unique index seldom logs a checkpoint that has moved without mutations, so after a power cut it asks from far back.
func TestARebootedReplicaListsPendingPastManyUpdatesOfAnotherIndex(t *testing.T) {
	table := &api.Table{Name: "t", Version: 1, Ranges: []*api.Range{{Shard: 1}}, Indexes: []*api.Index{{
		Build: 1, State: api.Index_READY, Ranges: []*api.Range{{Shard: 9}},
		Definition: &api.IndexDefinition{Partition: []string{"email"}, Unique: true},
	}, {
		Build: 2, State: api.Index_READY, Ranges: []*api.Range{{Shard: 10}},
		Definition: &api.IndexDefinition{Partition: []string{"city"}, Include: []string{"bio"}},
	}}}
	space := memkv.New().Space(1)
	m := Open(1, space, nil, Options{})
	m.Begin(2)
	m.Apply(wire.Encode(&wire.BaseCommand{Define: table}))
	var taken, listed [][]byte
	for i := range 400 {
		e := &wire.Mutation{Shard: 10, Key: []byte("citykey"), RecordAt: 4, Fields: make([]byte, 32_000)}
		if i%7 == 0 {
			e = &wire.Mutation{Shard: 9, Key: fmt.Appendf(nil, "%04dkey", i), RecordAt: 4}
			taken = append(taken, e.Key[:4])
		}
		m.Apply(wire.Encode(&wire.BaseCommand{Commit: &wire.Commit{
			Attempt: &wire.Attempt{Term: 2}, TableVersion: 1, Op: wire.Commit_REPLACE, Key: []byte("key"), Record: []byte("record"),
			Mutations: []*wire.Mutation{e},
		}}))
	}
	rebooted := Open(1, space, m.State(), Options{}).(*machine)
	for question := (&wire.ListPending{Build: 1}); ; {
		part := rebooted.ListPending(9, question, slices.Values([][]byte{}))
		listed = append(listed, part.GetValues()...)
		if question.Checkpoint = part.GetMoreAfter(); question.Checkpoint == 0 {
			break
		}
	}
	if !slices.EqualFunc(listed, taken, slices.Equal) {
		t.Errorf("the parts list %s, and not %s", listed, taken)
	}
}

func TestAReplicaThatHasTrimmedItsChangesListsItsNewerRecords(t *testing.T) {
	table := &api.Table{Name: "t", Key: []string{"id"}, Version: 1, Ranges: []*api.Range{{Shard: 1}}, Indexes: []*api.Index{{
		Build: 1, State: api.Index_READY, Ranges: []*api.Range{{Shard: 9}},
		Definition: &api.IndexDefinition{Partition: []string{"email"}, Unique: true},
	}}}
	m := Open(1, memkv.New().Space(1), nil, Options{}).(*machine)
	m.Begin(2)
	m.Apply(wire.Encode(&wire.BaseCommand{Define: table}))
	question := &wire.ListPending{Build: 1}
	var taken, listed [][]byte
	for i := range 2000 {
		c := &wire.Commit{Attempt: &wire.Attempt{Term: 2}, TableVersion: 1, Op: wire.Commit_CREATE, Key: fmt.Appendf(nil, "%04d", i)}
		c.Record = record.Doc(nil).With("email", record.Text(string(c.Key)))
		c.Mutations, _ = m.build(1).putsFor(c.Key, &wire.Stored{Record: c.Record})
		if m.Apply(wire.Encode(&wire.BaseCommand{Commit: c})); i <= 700 {
			question.Checkpoint = m.state.Lsn
		} else {
			taken = appendTaken(taken, c.Mutations, 9)
		}
	}
	m.Apply(wire.Encode(&wire.BaseCommand{Trim: m.state.Lsn}))
	if said := m.ListPending(9, question, nil); said != nil {
		t.Errorf("an older asker is told %v", said)
	}
	parts := 0
	for question.MayScan = true; parts == 0 || question.Scan.From != nil; parts++ {
		part := m.ListPending(9, question, nil)
		listed, question.Scan = append(listed, part.Values...), &wire.RecordScan{After: part.Scan.After, From: part.NextKey}
	}
	if !slices.EqualFunc(listed, taken, slices.Equal) || parts < 4 {
		t.Errorf("%d parts list %d values, and not the last %d", parts, len(listed), len(taken))
	}
}
