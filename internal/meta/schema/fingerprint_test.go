package schema

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

func TestAFingerprintTellsWritesApartAndNotTheirSpellings(t *testing.T) {
	fields := func(text string) record.Doc {
		d, err := record.FromJSON([]byte("{" + text + "}"))
		if err != nil {
			t.Fatal(err)
		}
		return d
	}
	put := func(text string) *api.WriteRequest { return &api.WriteRequest{Fields: fields(text)} }
	const update, remove = api.WriteRequest_UPDATE, api.WriteRequest_DELETE
	id := fields(`"id":1`)
	writes := [][]*api.WriteRequest{
		{put(`"id":1`), put(`"id":1.0`), put(`"id":10e-1`), {Fields: id, Table: "t", Retry: true, ReturnRecord: true}},
		{{Fields: id, IfAbsent: true}, {Fields: id, IfVersion: new(api.LSN(0))}},
		{{Fields: id, IfVersion: new(api.LSN(1))}},
		{{Op: remove, Key: id}},
		{{Op: update, Key: id}},
		{{Op: update, Key: id, Remove: []string{"a", "b"}}, {Op: update, Key: id, Remove: []string{"b", "a", "b"}}},
		{{Op: update, Key: id, Remove: []string{"ab"}}},
		{put(`"a":1,"b":2`), put(`"b":2,"a":1`)}, {put(`"a":2,"b":1`)},
		{put(`"a":{"x":19.90,"y":[]}`), put(`"a":{"y":[],"x":19.9}`)},
		{put(`"a":[1,2]`)}, {put(`"a":[2,1]`)}, {put(`"a":[[1],2]`)}, {put(`"a":[[1,2]]`)},
		{put(`"a":null`)}, {put(`"a":false`)}, {put(`"a":true`)}, {put(`"a":0`)}, {put(`"a":[]`)}, {put(`"a":{}`)}, {put(`"a":[null]`)},
		{put(`"a":""`)}, {put(`"a":{"$bytes":""}`)}, {put(`"a":"0"`)}, {put(``)},
	}
	seen := map[uint64]int{}
	for i, spellings := range writes {
		sum := Fingerprint(spellings[0])
		if other, taken := seen[sum]; taken {
			t.Errorf("writes %d and %d have one fingerprint", other, i)
		}
		seen[sum] = i
		for j, w := range spellings {
			if Fingerprint(w) != sum {
				t.Errorf("spelling %d of write %d has a fingerprint of its own", j, i)
			}
		}
	}
}

func BenchmarkFingerprint(b *testing.B) {
	order, _ := record.FromJSON([]byte(`{"id":123456789,"merchant_id":4711,"customer_id":99,"created_at":1700000000,"status":"open","total":19.90,"note":"leave it at the door"}`))
	w := &api.WriteRequest{Fields: order}
	b.ReportAllocs()
	for b.Loop() {
		Fingerprint(w)
	}
}
