package schema

import (
	"slices"
	"strings"

	"github.com/ledgerline/ledgerline/record"
)

// A value's path is the names that lead to it, joined by dots. So "profile.email"
// is the email in {"profile": {"email": …}}, and equally the field of
// {"profile.email": …}. There is no escape for a dot, and so no spelling of a
// record that an index on that path overlooks. The price is that one record can
// have two values at one path, which whoever needs a single value must refuse.
//
// A path does not enter a list. It stops there and has the whole list as its value,
// so that an index refuses the record instead of leaving it out.

// isNested reports whether a path can lead anywhere but to a top-level field.
func isNested(path string) bool { return strings.Contains(path, ".") }

// below returns what is left of a path once it has entered the named field.
func below(path string, name []byte) (rest string, ok bool) {
	if len(path) <= len(name) || path[len(name)] != '.' || path[:len(name)] != string(name) {
		return "", false
	}
	return path[len(name)+1:], true
}

// appendValuesAt appends every value that a document has at a path.
func appendValuesAt(dst []record.Value, doc record.Doc, path string) []record.Value {
	for name, v := range doc.All() {
		rest, enters := below(path, name)
		switch {
		case path == string(name), enters && v.Kind() == record.KindList:
			dst = append(dst, v)
		case enters && v.Kind() == record.KindMap:
			dst = appendValuesAt(dst, v.Raw(), rest)
		}
	}
	return dst
}

// valueAt returns the one value at a path, or nil if there is none.
func valueAt(doc record.Doc, path string) (record.Value, error) {
	switch values := appendValuesAt(make([]record.Value, 0, 2), doc, path); len(values) {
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
		if rest, enters := below(path, name); enters {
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

// CheckUpdateOf refuses an update that names a path into one of its record's maps or lists.
// An update changes only top-level fields, so it would leave the value that was meant as it is.
func CheckUpdateOf(doc, set record.Doc, remove []string) error {
	paths := slices.DeleteFunc(slices.Clone(remove), func(name string) bool { return !isNested(name) })
	for name := range set.All() {
		if slices.Contains(name, '.') {
			paths = append(paths, string(name))
		}
	}
	if len(paths) == 0 {
		return nil
	}
	kinds := map[string]record.Kind{}
	for name, v := range doc.All() {
		kinds[string(name)] = v.Kind()
	}
	for _, path := range paths {
		if _, topLevel := kinds[path]; topLevel {
			continue
		}
		for end := range min(len(path), maxFieldNameBytes) {
			if outer := path[:end]; path[end] == '.' && (kinds[outer] == record.KindMap || kinds[outer] == record.KindList) {
				return invalid("an update changes only top-level fields, and %.64q lies inside %.64q: set all of that", path, outer)
			}
		}
	}
	return nil
}
