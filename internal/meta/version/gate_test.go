package version

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/ledgerline/ledgerline/api"
)

// The record was once written again by mistake, with the new fields in it, and Permit then let everything pass.
func TestTheRecordOfAReleasedFormatNeverChanges(t *testing.T) {
	for _, r := range []struct{ commit, text, sum string }{
		{"07279f2b", format3, "1f30be5791b9425579ac81c5af907c951f97c6cee6d889581f36709f390e878a"},
		{"dd52f38e", format4, "9edfbdec21f4d917fa25d9493683f86d3f71e8a4a89c6b5bb6112afb52770959"},
		{"00d62b12", format5, "e371024d7e12ede799e05086630a48f55ec22377da2a7c73da3fee4d1ac63707"},
	} {
		if got := fmt.Sprintf("%x", sha256.Sum256([]byte(r.text))); got != r.sum {
			t.Errorf("the record of the format of commit %s is not as that commit has it", r.commit)
		}
	}
}

func TestEveryReleasedTypeIsKnownByItsPresentName(t *testing.T) {
	all := record{}
	for _, read := range released {
		maps.Copy(all, read())
	}
	for m := range all {
		if m.number != wholeType || strings.Contains(string(m.of), "(") { // The record lists methods too.
			continue
		}
		if _, err := protoregistry.GlobalFiles.FindDescriptorByName(m.of); err != nil {
			t.Errorf("%s is gone; if it has a new name, add that to renamed", m.of)
		}
	}
}

var plainWrite = &api.NativeRequest{Id: 1, Shard: 2, CatalogVersion: 3, Write: &api.WriteRequest{
	Table: "t", Op: api.WriteRequest_UPDATE, Key: []byte{1}, Remove: []string{"a"}, IfVersion: new(api.LSN),
}}

func TestOnlyWhatFormat3HasIsPermittedAtFormat3(t *testing.T) {
	filtered := func(c *api.Condition) *api.NativeRequest {
		return &api.NativeRequest{Query: &api.QueryRequest{Filter: []*api.Condition{{Field: "a"}, c}}}
	}
	for request, mention := range map[proto.Message]string{
		plainWrite: "",
		filtered(&api.Condition{Op: api.Condition_GE}):                "",
		filtered(&api.Condition{Op: api.Condition_IN}):                `"Condition.IN"`,
		filtered(&api.Condition{Terms: []*api.Condition{{}}}):         `"Condition.terms"`,
		&api.NativeRequest{Write: &api.WriteRequest{ReturnOld: true}}: `"return_old"`,
		&api.AlterRequest{Change: &api.AlterRequest_Reshard{}}:        `"reshard"`,
		&api.BatchGetRequest{}:                                        `"BatchGetRequest"`,
	} {
		refusal := Permit(FirstFormat, request)
		if (refusal == nil) != (mention == "") || !strings.Contains(refusal.GetMessage(), mention) {
			t.Errorf("%v got %v, and should be refused for %q", request, refusal, mention)
		}
		if refusal := Permit(Format4, request); refusal != nil {
			t.Errorf("at format 4, %v got %v", request, refusal)
		}
	}
}

func TestStripLeavesWhatFormat3Has(t *testing.T) {
	table := &api.Table{Id: 1, CreatedShards: 2, Indexes: []*api.Index{{Name: "x", Declared: []*api.Spread{{}}}}}
	delta := &api.Delta{Tables: []*api.Table{table.CloneVT()}}
	if Strip(Format4, delta); !delta.Tables[0].EqualVT(table) {
		t.Errorf("at format 4 it left %v", delta)
	}
	if Strip(FirstFormat, delta); !delta.Tables[0].EqualVT(&api.Table{Id: 1, Indexes: []*api.Index{{Name: "x"}}}) {
		t.Errorf("at format 3 it left %v", delta)
	}
}

func BenchmarkPermit(b *testing.B) {
	for _, format := range []uint32{FirstFormat, Format4} {
		b.Run(fmt.Sprint("format ", format), func(b *testing.B) {
			for b.Loop() {
				if refusal := Permit(format, plainWrite); refusal != nil {
					b.Fatal(refusal)
				}
			}
		})
	}
}
