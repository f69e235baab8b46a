package schema

import (
	"fmt"
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// A backup by version 0.1.0 drops the settings that it does not know, but keeps labels. So DynamoDB's protocol also
// says in a label that an index has plain names.

// PlainNamesLabel is followed by the name of such an index.
const PlainNamesLabel = "aws:plain_names:"

// LabelsOfPlainNames returns that label, if an index needs it. Its value keeps it from passing to another index of the name.
func LabelsOfPlainNames(x *api.CreateIndex) []*api.Label {
	if !x.GetDefinition().GetPlainNames() {
		return nil
	}
	return []*api.Label{plainNamesLabel(x.Name.Index, x.Definition)}
}

func plainNamesLabel(index string, def *api.IndexDefinition) *api.Label {
	fields := fmt.Appendf(nil, "%q", [][]string{def.GetPartition(), def.GetSort(), def.GetInclude()})
	return &api.Label{Name: PlainNamesLabel + index, Value: fmt.Sprintf("%x", Hash(fields))}
}

// RecoverPlainNames completes a definition that version 0.1.0 has copied.
func RecoverPlainNames(t *api.Table) {
	complete := func(index string, def *api.IndexDefinition) {
		if def != nil && slices.ContainsFunc(t.Labels, plainNamesLabel(index, def).EqualVT) {
			def.PlainNames = true
		}
	}
	for _, x := range t.GetIndexes() {
		complete(x.Name, x.Definition)
	}
	for _, x := range t.GetLocalIndexes() {
		complete(x.Name, x.Definition)
	}
}
