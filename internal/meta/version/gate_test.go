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
	for _, r := range []struct{ release, text, sum string }{
		{"dd52f38e", format4, "9edfbdec21f4d917fa25d9493683f86d3f71e8a4a89c6b5bb6112afb52770959"},
		{"00d62b12", format5, "e371024d7e12ede799e05086630a48f55ec22377da2a7c73da3fee4d1ac63707"},
		{"0.2.0", format6, "f42460dfc5efd0bd0f00336790fdd1fa25dbb7bd08e6893c47ca3f21a20733d8"},
	} {
		if got := fmt.Sprintf("%x", sha256.Sum256([]byte(r.text))); got != r.sum {
			t.Errorf("the record of the format of %s is not as that release has it", r.release)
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

func TestOnlyWhatItsFormatHasIsPermitted(t *testing.T) {
	granting := func(right api.Grant_Right) *api.APIKey {
		return &api.APIKey{Grants: []*api.Grant{{Table: "a"}, {Right: right}}}
	}
	for request, mention := range map[proto.Message]string{
		plainWrite:               "",
		granting(api.Grant_READ): "",
		granting(api.Grant_SCAN): `"Grant.SCAN" needs data format 6`,
		&api.AlterRequest{Change: &api.AlterRequest_SuspendApiKeys{}}: `"suspend_api_keys" needs data format 6`,
		&api.NativeRequest{Query: &api.QueryRequest{Inexact: true}}:   `"inexact" needs data format 6`,
		&api.IndexDefinition{Totals: &api.Totals{}}:                   `"IndexDefinition.totals" needs data format 6`,
		&api.IndexDefinition{PlainNames: true}:                        `"IndexDefinition.plain_names" needs data format 5`,
		&api.Totals{}:                                                 `"Totals"`,
	} {
		refusal := Permit(Format4, request)
		if (refusal == nil) != (mention == "") || !strings.Contains(refusal.GetMessage(), mention) {
			t.Errorf("%v got %v, and should be refused for %q", request, refusal, mention)
		}
		if refusal := Permit(Format6, request); refusal != nil {
			t.Errorf("at format 6, %v got %v", request, refusal)
		}
	}
}

func TestStripLeavesWhatAFormatHas(t *testing.T) {
	with := func(definition *api.IndexDefinition) *api.Delta {
		return &api.Delta{Tables: []*api.Table{{Id: 1, Indexes: []*api.Index{{Name: "x", Definition: definition}}}}}
	}
	for format, want := range map[uint32]*api.IndexDefinition{
		Format4: {Unique: true}, Format5: {Unique: true, PlainNames: true}, Format6: {Unique: true, PlainNames: true, Totals: &api.Totals{}},
	} {
		delta := with(&api.IndexDefinition{Unique: true, PlainNames: true, Totals: &api.Totals{}})
		if Strip(format, delta); !delta.EqualVT(with(want)) {
			t.Errorf("at format %d it left %v", format, delta)
		}
	}
}

func BenchmarkPermit(b *testing.B) {
	for _, format := range []uint32{Format4, Format6, Format7} {
		b.Run(fmt.Sprint("format ", format), func(b *testing.B) {
			for b.Loop() {
				if refusal := Permit(format, plainWrite); refusal != nil {
					b.Fatal(refusal)
				}
			}
		})
	}
}
