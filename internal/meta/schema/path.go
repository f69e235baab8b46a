package schema

import (
	"slices"
	"sort"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/record"
)

// Indexes name fields by dotted paths, which package expr defines.

// isNested reports whether a path can lead anywhere but to a top-level field.
func isNested(path string) bool { return strings.Contains(path, ".") }

// HasDots reports whether plain_names makes a difference to an index of a table with some key.
func HasDots(key []string, def *api.IndexDefinition) bool {
	return slices.ContainsFunc(slices.Concat(key, def.Partition, def.Sort, def.Include, def.Totals.GetSum()), isNested)
}

// valueAt returns the one value at a path, or nil if there is none.
func valueAt(doc record.Doc, path string) (record.Value, error) {
	switch values, _ := expr.AppendValues(make([]record.Value, 0, 2), doc, path); len(values) {
	case 0:
		return nil, nil
	case 1:
		return values[0], nil
	}
	return nil, invalid("field %.64q is ambiguous: it occurs both inside a map and under a name with a dot", path)
}

// pathSet is some paths, ready to be followed into many records. Those may have tens of thousands of other fields,
// which must not each be compared with each path, and paths may have hundreds of dots, which must not each cost memory.
type pathSet struct {
	// sorted paths all have the same first bytes, as many as have been followed.
	sorted   []string
	followed int
}

func newPathSet(paths []string) pathSet { return pathSet{sorted: slices.Sorted(slices.Values(paths))} }

func (s pathSet) empty() bool { return len(s.sorted) == 0 }

// after returns the paths that go on with some text, followed to its end.
func (s pathSet) after(text []byte) pathSet {
	next := func(i int) string {
		rest := s.sorted[i][s.followed:]
		return rest[:min(len(rest), len(text))]
	}
	from := sort.Search(len(s.sorted), func(i int) bool { return next(i) >= string(text) })
	count := sort.Search(len(s.sorted)-from, func(i int) bool { return next(from+i) != string(text) })
	return pathSet{s.sorted[from : from+count], s.followed + len(text)}
}

// follow reports whether some path ends at a field, and returns those that enter it.
func (s pathSet) follow(name []byte) (ends bool, inner pathSet) {
	if s = s.after(name); s.empty() {
		return false, s
	}
	return len(s.sorted[0]) == s.followed, s.after([]byte{'.'})
}

// Projection returns what cuts a record down to some paths, as the entries of an index have them.
func Projection(def *api.IndexDefinition, paths []string) func(record.Doc) record.Doc {
	set := newPathSet(paths)
	if !def.PlainNames {
		return set.project
	}
	return func(doc record.Doc) (part record.Doc) {
		for name, v := range doc.All() {
			if named, _ := set.follow(name); named {
				part = part.With(string(name), v)
			}
		}
		return part
	}
}

// project returns a copy of the values at the paths, nested as the document has them.
func (s pathSet) project(doc record.Doc) (part record.Doc) {
	for name, v := range doc.All() {
		switch ends, inner := s.follow(name); {
		case ends, !inner.empty() && v.Kind() == record.KindList:
			part = part.With(string(name), v)
		case !inner.empty() && v.Kind() == record.KindMap:
			if nested := inner.project(v.Raw()); len(nested) > 0 {
				part = part.With(string(name), record.Map(nested))
			}
		}
	}
	return part
}

// flatten checks a document that may have values at some paths and nothing else,
// and returns them as top-level fields that are named by those paths.
func flatten(doc record.Doc, paths []string) (record.Doc, error) {
	if !slices.ContainsFunc(paths, isNested) {
		return doc, checkOnly(paths, doc)
	}
	if err := record.Check(doc); err != nil {
		return nil, err
	}
	if len(newPathSet(paths).project(doc)) != len(doc) {
		return nil, invalid("unexpected field: want %q", paths)
	}
	var flat record.Doc
	for _, path := range paths {
		v, err := valueAt(doc, path)
		if err != nil {
			return nil, err
		}
		if v != nil {
			flat = flat.With(path, v)
		}
	}
	return flat, nil
}
