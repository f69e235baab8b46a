package schema

import (
	"slices"
	"strings"

	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/record"
)

// Indexes name fields by dotted paths, which package expr defines.

// isNested reports whether a path can lead anywhere but to a top-level field.
func isNested(path string) bool { return strings.Contains(path, ".") }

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

// follow reports whether some path ends at a field, and returns what is left of those that enter it.
func follow(paths []string, name []byte) (ends bool, inner []string) {
	for _, path := range paths {
		if rest, enters := expr.Below(path, name); enters {
			inner = append(inner, rest)
		}
		ends = ends || path == string(name)
	}
	return ends, inner
}

// heads are the names of the fields at which some paths end, or which they enter.
// A record may have tens of thousands of others, which must not each be compared with each path.
type heads map[string]bool

func headsOf(paths []string) heads {
	h := heads{}
	for _, path := range paths {
		h[path] = true
		for end := range len(path) {
			if path[end] == '.' {
				h[path[:end]] = true
			}
		}
	}
	return h
}

// project returns a copy of the values at some paths, nested as the document has them.
func project(doc record.Doc, paths []string) (part record.Doc) {
	var wanted heads
	if len(doc) > MaxCarriedBytes {
		wanted = headsOf(paths)
	}
	for name, v := range doc.All() {
		if wanted != nil && !wanted[string(name)] {
			continue
		}
		switch ends, inner := follow(paths, name); {
		case ends, inner != nil && v.Kind() == record.KindList:
			part = part.With(string(name), v)
		case inner != nil && v.Kind() == record.KindMap:
			if nested := project(v.Raw(), inner); len(nested) > 0 {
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
	if len(project(doc, paths)) != len(doc) {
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
