package frontend

import (
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

func TestTheAuditLogShowsAnIndexsWhereAsJSON(t *testing.T) {
	where, _ := record.FromJSON([]byte(`{"stage":"unpaid"}`))
	for want, where := range map[string][]byte{`{"stage":"unpaid"}`: where, `"/w=="`: {0xff}} {
		index := &api.CreateIndex{Definition: &api.IndexDefinition{Where: where}}
		for _, req := range []*api.AlterRequest{
			{Change: &api.AlterRequest_CreateIndex{CreateIndex: index}},
			{Change: &api.AlterRequest_CreateTable{CreateTable: &api.CreateTable{Indexes: []*api.CreateIndex{index, index}}}},
		} {
			if _, detail := describeAlter(req); strings.Count(detail, want) != strings.Count(detail, `"where"`) {
				t.Errorf("%s lacks %s", detail, want)
			}
		}
	}
}
