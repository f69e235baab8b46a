package expression

import (
	"maps"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/attribute"
	"github.com/ledgerline/ledgerline/record"
)

// Projection is a set of paths, none of which leads through another, as a tree. The nil Projection keeps everything.
type Projection struct {
	// path is the first that led here. If it ends here, there is nothing below.
	path    *api.Path
	byName  map[string]*Projection
	byIndex map[uint32]*Projection
}

// Projection parses a projection.
func (s *Scope) Projection(text string) (*Projection, error) {
	return parse(s, "ProjectionExpression", text, func(p *parser) *Projection {
		all := &Projection{}
		for _, path := range separated(p, ",", p.path) {
			p.include(all, path)
		}
		return all
	})
}

// NewProjection makes a projection of paths. One that overlaps an earlier one is left out.
func NewProjection(paths ...*api.Path) *Projection {
	all := &Projection{}
	for _, path := range paths {
		all.add(path)
	}
	return all
}

func (p *parser) include(all *Projection, path *api.Path) {
	if earlier, how := all.add(path); earlier != nil {
		p.refuse("Two document paths %s with each other; must remove or rewrite one of these paths; path one: %s, path two: %s", how, describe(earlier), describe(path))
	}
}

// add returns the path that stands in the way, if one does.
func (node *Projection) add(path *api.Path) (earlier *api.Path, how string) {
	for _, step := range path.Steps {
		switch {
		case node.path != nil && node.path != path && node.isLeaf():
			return node.path, "overlap"
		case step.Index == nil && node.byIndex != nil, step.Index != nil && node.byName != nil:
			return node.path, "conflict"
		case step.Index == nil:
			node = child(&node.byName, step.Name, path)
		default:
			node = child(&node.byIndex, *step.Index, path)
		}
	}
	if node.path != path {
		return node.path, "overlap"
	}
	return nil, ""
}

func child[Key comparable](children *map[Key]*Projection, key Key, path *api.Path) *Projection {
	if *children == nil {
		*children = map[Key]*Projection{}
	}
	if (*children)[key] == nil {
		(*children)[key] = &Projection{path: path}
	}
	return (*children)[key]
}

func (node *Projection) isLeaf() bool { return node.byName == nil && node.byIndex == nil }

// Names returns the top-level attributes that the paths begin with, in order.
func (node *Projection) Names() []string { return slices.Sorted(maps.Keys(node.byName)) }

// Apply returns what a document has at the paths, nested as it is there. The items that are kept of a list close up.
func (node *Projection) Apply(doc record.Doc) (part record.Doc) {
	if node == nil {
		return doc
	}
	for name, v := range doc.All() {
		if kept := node.byName[string(name)].keep(v); kept != nil {
			part = part.With(string(name), kept)
		}
	}
	return part
}

func (node *Projection) keep(v record.Value) record.Value {
	switch {
	case node == nil:
	case node.isLeaf():
		return v
	case v.Kind() == record.KindMap && !v.IsSet():
		if part := node.Apply(v.Raw()); part != nil {
			return attribute.PartOfMap(part)
		}
	case v.Kind() == record.KindList:
		var items []record.Value
		var index uint32
		for item := range v.Items() {
			if kept := node.byIndex[index].keep(item); kept != nil {
				items = append(items, kept)
			}
			index++
		}
		if items != nil {
			return record.List(items...)
		}
	}
	return nil
}
