package checker

import (
	"slices"

	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// maxElements is the API's limit on a list whose elements are indexed. No workload comes near its limits on bytes.
const maxElements = 256

// variants returns the indexed and key fields of each entry that a selected record calls for. With `each` there is
// one for every element that is not null, which stands in the place of the list.
func (x *index) variants(r history.Record) (variants []history.Record) {
	if x.Each == "" {
		return []history.Record{r}
	}
	for _, element := range history.Elements(r.Get(x.Each)) {
		if element == nil {
			continue
		}
		variant := history.Record{}
		for _, path := range slices.Concat(x.Partition, x.order) {
			variant[path] = r.Get(path)
		}
		variant[x.Each] = element
		variants = append(variants, variant)
	}
	return variants
}

// hasBadList reports whether the list is too long, or lies on the way to the field that `each` names.
func (x *index) hasBadList(r history.Record) bool {
	for i, c := range x.Each {
		isList := func(v any) bool { _, is := v.(history.List); return is }
		if c == '.' && slices.ContainsFunc(r.At(x.Each[:i]), isList) {
			return true
		}
	}
	return x.Each != "" && len(history.Elements(r.Get(x.Each))) > maxElements
}

// held returns a variant for each value under which the index holds a record.
func (x *index) held(r history.Record) (held []history.Record) {
	if !x.selects(r) || x.isUnindexable(r) {
		return nil
	}
	for _, variant := range x.variants(r) {
		if !slices.ContainsFunc(held, func(other history.Record) bool { return x.value(other) == x.value(variant) }) {
			held = append(held, variant)
		}
	}
	return held
}
