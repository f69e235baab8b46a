package schema

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/sys/contain"
	"github.com/ledgerline/ledgerline/record"
)

// MaxNameBytes is the length of the longest name that a table, an index, a node or an API key could have.
const MaxNameBytes = 255

// CheckAlter refuses a change that no catalog would make. The answer is the same at every try, so it need not be logged.
func CheckAlter(req *api.AlterRequest) (err error) {
	defer contain.Panic(contain.As(&err))
	switch c := req.GetChange().(type) {
	case *api.AlterRequest_CreateTable:
		return CheckTable(c.CreateTable)
	case *api.AlterRequest_CreateIndex:
		return cmp.Or(checkLengths(c.CreateIndex.GetName().GetTable()), CheckIndex(nil, c.CreateIndex))
	case *api.AlterRequest_SetExpiry:
		return cmp.Or(checkLengths(c.SetExpiry.GetTable()), CheckExpiry(nil, c.SetExpiry.GetField()))
	case *api.AlterRequest_SetLabels:
		return checkSetLabels(c.SetLabels)
	case *api.AlterRequest_SetChanges:
		return cmp.Or(checkLengths(c.SetChanges.GetTable()), CheckRetention(c.SetChanges.GetRetention()))
	case *api.AlterRequest_Reshard:
		return cmp.Or(checkLengths(c.Reshard.GetTable(), c.Reshard.GetIndex()), CheckReshard(c.Reshard))
	}
	for _, x := range []*api.IndexName{req.GetDropIndex(), req.GetPauseBuild(), req.GetResumeBuild(), req.GetSpread().GetName()} {
		if err := checkLengths(x.GetTable(), x.GetIndex()); err != nil {
			return err
		}
	}
	return checkLengths(req.GetDropTable(), req.GetSetReplicas().GetTable(), req.GetDrainNode(), req.GetUndrainNode(),
		req.GetCreateApiKey().GetName(), req.GetLimitApiKey().GetName(), req.GetRevokeApiKey(), req.GetEnableApiKey(),
		req.GetFinishRestore().GetTable())
}

func checkSetLabels(change *api.SetLabels) error {
	tooLong := func(name string) bool { return len(name) > maxLabelBytes }
	if names := change.GetRemove(); len(names) > maxLabels || slices.ContainsFunc(names, tooLong) {
		return invalid("remove: a table has at most %d labels, of %d bytes each", maxLabels, maxLabelBytes)
	}
	return cmp.Or(checkLengths(change.GetTable()), CheckLabels(change.GetSet()))
}

func checkLengths(names ...string) error {
	for _, name := range names {
		if len(name) > MaxNameBytes {
			return invalid("the name that begins %.32q has %d bytes, and nothing has a name of over %d", name, len(name), MaxNameBytes)
		}
	}
	return nil
}

// SameIndex reports whether two checked definitions differ only in how they are spelled: 1 or 1.0, and the order in where, include and totals.
func SameIndex(a, b *api.IndexDefinition) bool { return canonical(a).EqualVT(canonical(b)) }

// canonical returns a definition in a form that is only good for comparing.
func canonical(def *api.IndexDefinition) *api.IndexDefinition {
	var terms []string
	for name, v := range record.Doc(def.Where).All() {
		key, _ := keys.Append(nil, v) // Null has no key, which sets it apart from every other value.
		terms = append(terms, fmt.Sprintf("%q=%q", name, key))
	}
	slices.Sort(terms)
	def = def.CloneVT()
	def.Where = []byte(strings.Join(terms, ","))
	slices.Sort(def.Include)
	slices.Sort(def.Totals.GetSum())
	def.Normalized = false // The catalog chooses that, so a creation may be repeated after an upgrade.
	return def
}
