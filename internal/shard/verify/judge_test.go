package verify

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const baseShard, indexShard = 2, 3

// script is a host with one record and one place for an entry. Each read of either
// gives the next of its states, and then the last for ever.
type script struct {
	t       *testing.T
	records []state
	entries []*wire.Digest
	lastLSN api.LSN
}

type state struct {
	lsn, version api.LSN
	entry        *wire.Digest
}

func entry(fields uint64, version api.LSN) *wire.Digest {
	return &wire.Digest{Shard: indexShard, Key: []byte("vk"), RecordAt: 1, Fields: fields, Version: version}
}

func next[T any](states *[]T) T {
	first := (*states)[0]
	if len(*states) > 1 {
		*states = (*states)[1:]
	}
	return first
}

func (s *script) View() *topology.View {
	return new(topology.View).Apply(&api.Delta{Version: 1, Tables: []*api.Table{{
		Name: "t", Ranges: []*api.Range{{Shard: baseShard}},
		Indexes: []*api.Index{{Build: 1, Definition: &api.IndexDefinition{}, Ranges: []*api.Range{{Shard: indexShard}}}},
	}}})
}

func (s *script) Call(_ api.ShardID, req *wire.Request, _ time.Duration, done func(*wire.Reply)) {
	if ask := req.GetInspect(); ask != nil {
		if ask.Lsn != s.lastLSN {
			s.t.Errorf("the entry was read after LSN %d, and the record at %d", ask.Lsn, s.lastLSN)
		}
		reply := &wire.InspectReply{}
		if e := next(&s.entries); e != nil {
			reply.Entries = []*wire.Digest{e}
		}
		done(&wire.Reply{Result: &wire.Reply_Inspect{Inspect: reply}})
		return
	}
	r := next(&s.records)
	s.lastLSN = r.lsn
	done(&wire.Reply{Result: &wire.Reply_Expect{Expect: &wire.ExpectReply{
		Lsn: r.lsn, Records: []*wire.Expected{{Key: []byte("k"), Version: r.version, Entry: r.entry}},
	}}})
}

func TestOnlyWhatSurvivesASecondLookIsDrift(t *testing.T) {
	var restless []state
	for lsn := api.LSN(1); lsn <= 2*maxLooks; lsn++ {
		restless = append(restless, state{lsn, lsn, entry(1, 0)})
	}
	for name, test := range map[string]struct {
		shard   api.ShardID
		records []state
		entries []*wire.Digest
		want    string
	}{
		"alike":                          {baseShard, []state{{5, 5, entry(1, 0)}}, []*wire.Digest{entry(1, 3)}, ""},
		"missing":                        {baseShard, []state{{5, 5, entry(1, 0)}}, []*wire.Digest{nil}, "MISSING"},
		"wrong fields":                   {baseShard, []state{{5, 5, entry(1, 0)}}, []*wire.Digest{entry(2, 3)}, "WRONG_FIELDS"},
		"closed after it was read":       {baseShard, []state{{5, 5, entry(1, 0)}, {6, 6, nil}}, []*wire.Digest{nil}, ""},
		"closed and opened again":        {baseShard, []state{{5, 5, entry(1, 0)}, {7, 7, entry(1, 0)}}, []*wire.Digest{nil, entry(1, 7)}, ""},
		"missing, and updated meanwhile": {baseShard, []state{{5, 5, entry(1, 0)}, {6, 6, entry(1, 0)}}, []*wire.Digest{nil}, "MISSING"},
		"never still":                    {baseShard, restless, []*wire.Digest{nil}, "unsettled"},
		"extra":                          {indexShard, []state{{5, 5, nil}}, []*wire.Digest{entry(1, 3)}, "EXTRA"},
		"extra, of a deleted record":     {indexShard, []state{{5, 0, nil}}, []*wire.Digest{entry(1, 3)}, "EXTRA"},
		"its delete was on its way":      {indexShard, []state{{5, 0, nil}}, []*wire.Digest{entry(1, 3), nil}, ""},
		"created and deleted meanwhile":  {indexShard, []state{{5, 0, nil}, {7, 0, nil}}, []*wire.Digest{entry(1, 3), entry(1, 6), nil}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			host := &script{t: t, records: test.records, entries: test.entries}
			reply, err := Step(t.Context(), host, &api.VerifyRequest{Table: "t", Build: 1, Shard: test.shard})
			if err != nil {
				t.Fatal(err)
			}
			got := ""
			for _, drift := range reply.Drift {
				got += drift.Kind.String()
			}
			if reply.Unsettled > 0 {
				got += "unsettled"
			}
			if got != test.want {
				t.Errorf("got %q, want %q", got, test.want)
			}
		})
	}
}

func TestAnUnindexableRecordIsDriftThatNoRepairMends(t *testing.T) {
	reply, err := Step(t.Context(), unindexable{&script{}}, &api.VerifyRequest{Table: "t", Build: 1, Shard: baseShard, Repair: true})
	if err != nil || len(reply.Drift) != 1 || reply.Drift[0].Kind != api.Drift_UNINDEXABLE || reply.Drift[0].Repaired || reply.Drift[0].Refusal != "a list" {
		t.Errorf("got %v, %v", reply, err)
	}
}

type unindexable struct{ *script }

func (unindexable) Call(_ api.ShardID, _ *wire.Request, _ time.Duration, done func(*wire.Reply)) {
	records := []*wire.Expected{{Key: []byte("k"), Version: 1, Unindexable: "a list"}}
	done(&wire.Reply{Result: &wire.Reply_Expect{Expect: &wire.ExpectReply{Records: records}}})
}
