package schema

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

func TestAFingerprintTellsWritesApartAndNotTheirSpellings(t *testing.T) {
	tellsWritesApart(t, Fingerprint)
	tellsWritesApart(t, DigestOf)
}

func tellsWritesApart[Sum comparable](t *testing.T, sumOf func(*api.WriteRequest) Sum) {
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
	seen := map[Sum]int{}
	for i, spellings := range writes {
		sum := sumOf(spellings[0])
		if other, taken := seen[sum]; taken {
			t.Errorf("writes %d and %d have one fingerprint", other, i)
		}
		seen[sum] = i
		for j, w := range spellings {
			if sumOf(w) != sum {
				t.Errorf("spelling %d of write %d has a fingerprint of its own", j, i)
			}
		}
	}
}

// Were a field forgotten, a write that differs only in it would be acknowledged with the other's result.
func TestAFingerprintCoversEveryFieldThatSaysWhatAWriteDoes(t *testing.T) {
	coversEveryField(t, Fingerprint)
	coversEveryField(t, DigestOf)
}

func coversEveryField[Sum comparable](t *testing.T, sumOf func(*api.WriteRequest) Sum) {
	without := []protoreflect.Name{
		"table", "request_id", "retry", "tried_only_here", "stamped", "follower", "receipt", "return_record", "return_old", "return_on_failure",
	}
	w := &api.WriteRequest{}
	var vary func(m protoreflect.Message, depth int)
	vary = func(m protoreflect.Message, depth int) {
		for i := range m.Descriptor().Fields().Len() {
			field, before := m.Descriptor().Fields().Get(i), sumOf(w)
			var v protoreflect.Value
			switch field.Kind() {
			case protoreflect.MessageKind:
				if depth > 0 && field.IsList() {
					vary(m.Mutable(field).List().AppendMutable().Message(), depth-1)
				} else if depth > 0 {
					vary(m.Mutable(field).Message(), depth-1)
				}
				m.Clear(field)
				continue
			case protoreflect.BytesKind:
				if v = protoreflect.ValueOf([]byte(record.Int(1))); field.Name() != "value" {
					v = protoreflect.ValueOf([]byte(record.Doc{}.With("a", record.Int(1))))
				}
			default:
				v = protoreflect.ValueOf(map[protoreflect.Kind]any{
					protoreflect.BoolKind: true, protoreflect.StringKind: "a", protoreflect.EnumKind: protoreflect.EnumNumber(1),
					protoreflect.Uint32Kind: uint32(0), protoreflect.Uint64Kind: uint64(1), protoreflect.Fixed64Kind: uint64(1),
				}[field.Kind()])
			}
			if field.IsList() {
				m.Mutable(field).List().Append(v)
			} else {
				m.Set(field, v)
			}
			if covered := sumOf(w) != before; covered == slices.Contains(without, field.Name()) {
				t.Errorf("%s: covered is %t", field.FullName(), covered)
			}
			m.Clear(field)
		}
	}
	vary(w.ProtoReflect(), 5)
}

func BenchmarkFingerprint(b *testing.B) {
	order, _ := record.FromJSON([]byte(`{"id":123456789,"merchant_id":4711,"customer_id":99,"created_at":1700000000,"status":"open","total":19.90,"note":"leave it at the door"}`))
	w := &api.WriteRequest{Fields: order}
	b.ReportAllocs()
	for b.Loop() {
		Fingerprint(w)
		DigestOf(w)
	}
}
