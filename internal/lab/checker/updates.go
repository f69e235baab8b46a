package checker

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// What docs/api.md says of updates.

// spot is a place in a record, as names and indexes, with the value that it has or is to have.
type spot struct {
	steps []any
	value any
}

func (s spot) then(step, value any) spot { return spot{append(slices.Clip(s.steps), step), value} }

// updated returns what an update makes of a record, or an error if the store must refuse it as invalid.
func (how reading) updated(w *history.Op, old history.Record) (history.Record, error) {
	dotted := func(name string) bool { return pathNamed(name, old).Dotted != "" }
	if len(w.Actions) == 0 && !slices.ContainsFunc(slices.AppendSeq(slices.Clone(w.Remove), maps.Keys(w.Fields)), dotted) {
		r := maps.Clone(old)
		maps.Copy(r, w.Fields)
		maps.DeleteFunc(r, func(name string, _ any) bool { return slices.Contains(w.Remove, name) })
		return r, nil
	}
	actions := slices.Clone(w.Actions)
	for name, v := range w.Fields {
		actions = append(actions, &api.Action{Path: pathNamed(name, old), Operand: &api.Operand{Value: history.EncodeValue(v)}})
	}
	for _, name := range w.Remove {
		actions = append(actions, &api.Action{Op: api.Action_REMOVE, Path: pathNamed(name, old)})
	}
	var changes []spot
	for _, a := range actions {
		spots, err := how.changesOf(a, old)
		if err != nil {
			return nil, err
		}
		changes = append(changes, spots...)
	}
	for i, a := range changes {
		for _, b := range changes[:i] {
			n := min(len(a.steps), len(b.steps))
			if slices.Equal(a.steps[:n], b.steps[:n]) && (a.value != absent{} || b.value != absent{}) {
				return nil, errInvalid
			}
		}
	}
	return changed(history.NewMap(old), changes).(history.Map).Record(), nil
}

// pathNamed returns what a name to set or remove means. That is a top-level field, unless the record has none
// of that name, and has a map or a list whose name the given one goes on from with a dot.
func pathNamed(name string, old history.Record) *api.Path {
	if _, has := old[name]; !has {
		for outer, v := range old {
			switch v.(type) {
			case history.Map, history.List, history.Set:
				if strings.HasPrefix(name, outer+".") {
					return &api.Path{Dotted: name}
				}
			}
		}
	}
	return &api.Path{Steps: []*api.Step{{Name: name}}}
}

func (how reading) changesOf(a *api.Action, old history.Record) ([]spot, error) {
	spots, err := spotsOf(a, old)
	var given any = absent{}
	if err == nil && a.Op != api.Action_REMOVE {
		if given, err = how.operand(a.Operand, old); given == (absent{}) {
			err = errInvalid
		}
	}
	for i := 0; err == nil && i < len(spots); i++ {
		spots[i].value, err = acted(a.Op, spots[i].value, given)
	}
	return spots, err
}

func acted(op api.Action_Op, v, given any) (any, error) {
	set, isSet := given.(history.Set)
	switch isNumber := kindName(given) == "number"; {
	case op == api.Action_SET, op == api.Action_REMOVE, op == api.Action_ADD && v == absent{} && (isSet || isNumber):
		return given, nil
	case op == api.Action_ADD && isNumber:
		return sum(v, given, false)
	case isSet && v == absent{}:
		return v, nil
	case !isSet || kindName(v) != kindName(given):
		return nil, errInvalid
	}
	members := slices.DeleteFunc(itemsOf(v), func(m any) bool { return op == api.Action_DELETE && has(set.Members(), m) })
	for _, m := range set.Members() {
		if op == api.Action_ADD && !has(members, m) {
			members = append(members, m)
		}
	}
	if len(members) == 0 {
		return absent{}, nil
	}
	slices.SortFunc(members, func(a, b any) int { return bytes.Compare(appendValue(nil, a), appendValue(nil, b)) })
	return history.NewSet(members...), nil
}

func spotsOf(a *api.Action, old history.Record) (spots []spot, err error) {
	root := spot{value: history.NewMap(old)}
	switch dotted := a.Path.Dotted; {
	case dotted == "":
		spots = []spot{root}
	case strings.Contains(dotted, "."):
		spots, err = taken(root, dotted)
	default:
		v, _ := child(root.value, dotted)
		spots = []spot{root.then(dotted, v)}
	}
	if err == nil && len(spots) == 0 && (a.Op == api.Action_SET || a.Op == api.Action_ADD) {
		spots, err = vacant(root, a.Path.Dotted)
	}
	for _, s := range a.Path.Steps {
		for i := range spots {
			inner, fits := child(spots[i].value, stepOf(s))
			if !fits {
				return nil, errInvalid
			}
			spots[i] = spots[i].then(stepOf(s), inner)
		}
	}
	return spots, err
}

// taken returns the spots at a dotted path that have a value. The path may not go through a list.
func taken(in spot, path string) (spots []spot, _ error) {
	for name, v := range in.value.(history.Map).Record() {
		switch rest, enters := strings.CutPrefix(path, name+"."); {
		case name == path:
			spots = append(spots, in.then(name, v))
		case enters && kindName(v) == "list":
			return nil, errInvalid
		case enters && kindName(v) == "map":
			inner, err := taken(in.then(name, v), rest)
			if err != nil {
				return nil, err
			}
			spots = append(spots, inner...)
		}
	}
	return spots, nil
}

// vacant returns the spot for a new value: inside the field with the longest name that the path goes through, or else in new maps.
func vacant(in spot, path string) ([]spot, error) {
	fields := in.value.(history.Map).Record()
	for i := len(path) - 1; i >= 0; i-- {
		switch v, ok := fields[path[:i]]; {
		case !ok || path[i] != '.':
		case kindName(v) != "map":
			return nil, errInvalid
		default:
			return vacant(in.then(path[:i], v), path[i+1:])
		}
	}
	for name := range strings.SplitSeq(path, ".") {
		in = in.then(name, absent{})
	}
	return []spot{in}, nil
}

// changed applies changes whose steps start from a value.
func changed(v any, changes []spot) any {
	inside := map[any][]spot{}
	for _, c := range changes {
		if len(c.steps) == 0 {
			return c.value
		}
		inside[c.steps[0]] = append(inside[c.steps[0]], spot{c.steps[1:], c.value})
	}
	if list, ok := v.(history.List); ok {
		items := list.Items()
		for step, changes := range inside {
			for len(items) <= step.(int) {
				items = append(items, absent{})
			}
			items[step.(int)] = changed(items[step.(int)], changes)
		}
		return history.NewList(slices.DeleteFunc(items, func(v any) bool { return v == absent{} })...)
	}
	m, _ := v.(history.Map)
	r := m.Record()
	for step, changes := range inside {
		inner, _ := child(m, step)
		r[step.(string)] = changed(inner, changes)
	}
	maps.DeleteFunc(r, func(_ string, v any) bool { return v == absent{} })
	return history.NewMap(r)
}

// setsOnePathTwice is true of an update that data format 5 refuses whatever the record has.
func setsOnePathTwice(w *history.Op) bool {
	for _, a := range w.Actions {
		for name := range w.Fields {
			if (a.Op == api.Action_SET || a.Op == api.Action_ADD) && strings.Contains(name, ".") && strings.HasPrefix(a.Path.Dotted+".", name+".") {
				return true
			}
		}
	}
	return false
}
