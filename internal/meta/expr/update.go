package expr

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/record"
)

// An update first works out all its changes from the old record, as a tree of edits, and then writes the new
// record in one pass. So no action sees another's result, and an index into a list means the item that was there.

// maxOuterNameBytes bounds how far into a name the dots are tried, each of which costs a lookup.
const maxOuterNameBytes = 255

// edit is what becomes of one value: it is replaced, or removed, or has edits inside it.
type edit struct {
	step
	leaf  bool
	value record.Value // of a leaf, or nil to remove
	// inner is in the order of the actions, which new fields keep.
	inner []*edit
	// byStep has the same edits once there are more than fewEdits.
	byStep map[step]*edit
	// old is the value that is edited, once rewriteFields has come to it.
	old record.Value
	// becameSet says that the inner edits have left a map in the shape of a set.
	becameSet bool
}

// fewEdits are quicker to look through than to put into a map.
const fewEdits = 4

// find returns the inner edit at a step, or nil.
func (d *edit) find(s step) *edit {
	if d.byStep != nil {
		return d.byStep[s]
	}
	for _, inner := range d.inner {
		if inner.step == s {
			return inner
		}
	}
	return nil
}

// enter returns the inner edit at a step, and adds it if there is none.
func (d *edit) enter(s step) *edit {
	if found := d.find(s); found != nil {
		return found
	}
	added := &edit{step: s}
	if d.inner = append(d.inner, added); len(d.inner) > fewEdits {
		if d.byStep == nil {
			d.byStep = map[step]*edit{}
		}
		for _, inner := range d.inner[len(d.byStep):] {
			d.byStep[inner.step] = inner
		}
	}
	return added
}

// place is where an action applies, and what is there now.
type place struct {
	steps []step
	value record.Value
}

type updater struct {
	*Evaluator
	root edit
	// innerNames are those of the names to set or remove that are paths.
	innerNames map[string]bool
	// dottedFields says which of the names to set have a dot. It is made when it is first needed.
	dottedFields map[string]bool
	// added counts the bytes of the new values, so that many copies of a large one are refused before they are made.
	added int
}

// Update returns what a checked update makes of a record. The result has passed record.Check.
func (e *Evaluator) Update(doc record.Doc, w *api.WriteRequest) (record.Doc, error) {
	inner := innerNames(doc, w)
	e.begin(doc)
	if len(w.Actions) == 0 && len(inner) == 0 {
		if doc = record.Update(doc, w.Fields, w.Remove); doc.TooLarge() {
			return nil, tooLarge()
		}
		return doc, nil
	}
	u := &updater{Evaluator: new(*e), innerNames: inner}
	err := u.end(u.plan(w))
	if e.Work = u.Work; err != nil {
		return nil, err
	}
	if doc = u.root.rewriteFields(doc); doc.TooLarge() {
		return nil, tooLarge()
	}
	if err := record.Check(doc); err != nil {
		return nil, err
	}
	if e.mayUse(version.StrictUpdates) && u.root.madeSet() && !slices.ContainsFunc(w.Actions, isDotted) && len(inner) == 0 {
		const text = "the update would leave a map whose only key is %s, with a list of one type, and Ledgerline reserves that for sets"
		return nil, invalid(text, record.SetName)
	}
	return doc, nil
}

// isDotted is false for an action that gives its path as exact steps, as all of DynamoDB's do. That protocol has
// maps and sets as two types, so such an action never makes the one of the other.
func isDotted(a *api.Action) bool { return a.Path.Dotted != "" }

// setsTwice reports whether an action creates a value at or under a path that is also the name of a field to set.
// In a record that has neither, the name and the path lead to two places, so their overlap would go unnoticed.
func (u *updater) setsTwice(a *api.Action, set record.Doc) bool {
	if a.Op != api.Action_SET && a.Op != api.Action_ADD || !u.mayUse(version.StrictUpdates) || !strings.Contains(a.Path.Dotted, ".") {
		return false
	}
	if u.dottedFields == nil {
		u.dottedFields = map[string]bool{}
		for name := range set.All() {
			u.dottedFields[string(name)] = bytes.IndexByte(name, '.') >= 0
		}
	}
	path := a.Path.Dotted
	for end := range min(len(path), maxOuterNameBytes+1) {
		if path[end] == '.' && u.dottedFields[path[:end]] {
			return true
		}
	}
	return u.dottedFields[path]
}

// innerNames returns the names to set or remove that are paths. A name is that of a top-level field, dots and all,
// unless the record lacks such a field and has a map or a list that the name enters, as "a.b" does in {"a": {}}.
func innerNames(doc record.Doc, w *api.WriteRequest) map[string]bool {
	var dotted []string
	for name := range record.Doc(w.Fields).All() {
		if bytes.IndexByte(name, '.') >= 0 {
			dotted = append(dotted, string(name))
		}
	}
	for _, name := range w.Remove {
		if strings.Contains(name, ".") {
			dotted = append(dotted, name)
		}
	}
	if len(dotted) == 0 {
		return nil
	}
	nests, inner := map[string]bool{}, map[string]bool{}
	for name, v := range doc.All() {
		nests[string(name)] = v.Kind() == record.KindMap || v.Kind() == record.KindList
	}
	for _, name := range dotted {
		if _, topLevel := nests[name]; topLevel {
			continue
		}
		for end := range min(len(name), maxOuterNameBytes) {
			if name[end] == '.' && nests[name[:end]] {
				inner[name] = true
			}
		}
	}
	return inner
}

func (u *updater) plan(w *api.WriteRequest) *api.Error {
	for name, v := range record.Doc(w.Fields).All() {
		if err := u.setOrRemove(string(name), v); err != nil {
			return err
		}
	}
	for _, name := range w.Remove {
		if err := u.setOrRemove(name, nil); err != nil {
			return err
		}
	}
	for _, a := range w.Actions {
		if u.setsTwice(a, w.Fields) {
			return about(a, overlap())
		}
		if err := u.act(a); err != nil {
			return err
		}
	}
	return nil
}

func (u *updater) setOrRemove(name string, v record.Value) *api.Error {
	a := &api.Action{Op: api.Action_REMOVE, Path: &api.Path{Dotted: name}}
	if v != nil {
		a.Op, a.Operand = api.Action_SET, Value(v)
	}
	if !u.innerNames[name] {
		return about(a, u.add([]step{{name, byName}}, v))
	}
	a.Path = ParsePath(name)
	return u.act(a)
}

func (u *updater) act(a *api.Action) *api.Error {
	var operand record.Value
	places, err := u.places(a.Path, a.Op == api.Action_SET || a.Op == api.Action_ADD)
	if err == nil && a.Op != api.Action_REMOVE {
		operand, err = u.present(a.Operand)
	}
	for i := 0; err == nil && i < len(places); i++ {
		if (a.Op == api.Action_ADD || a.Op == api.Action_DELETE) && !isDotted(a) && places[i].value.IsEmptySet() {
			return about(a, invalid("it is a map, and no set").Because(api.Error_WRONG_KIND))
		}
		var v record.Value
		if v, err = u.outcome(a.Op, places[i].value, operand); err == nil {
			err = u.add(places[i].steps, v)
		}
	}
	if !u.spend(1) {
		return errSpent
	}
	return about(a, err)
}

// about says which action an error is from.
func about(a *api.Action, err *api.Error) *api.Error {
	switch err {
	case nil:
		return nil
	case errAbsent:
		err = invalid("its new value is to come from one that the record lacks").Because(api.Error_ABSENT_OPERAND)
	}
	return invalid("field %s: %s", describe(a.Path), err.Message).Because(err.Reason)
}

func badPath() *api.Error {
	return invalid("the path goes through a value that is absent, or is not the map or the list that it takes it for").Because(api.Error_BAD_PATH)
}

// places returns where a path leads. That is more than one place if the record has a dotted path in both
// forms, and none if there is nothing to take away.
func (u *updater) places(p *api.Path, creates bool) (places []place, err *api.Error) {
	name, steps := p.Dotted, p.Steps
	if name == "" {
		name, steps = steps[0].Name, steps[1:]
	}
	if !strings.Contains(p.Dotted, ".") {
		places = []place{{[]step{{name, byName}}, u.field(u.doc, name)}}
	} else if places, err = u.existing(nil, nil, u.doc, p.Dotted); err == nil && len(places) == 0 && creates {
		places, err = u.vacant(p.Dotted)
	}
	for i := range places {
		at := &places[i]
		for _, s := range steps {
			if !u.fits(stepOf(s), at.value) {
				return nil, badPath()
			}
			at.steps, at.value = append(at.steps, stepOf(s)), u.child(at.value, stepOf(s))
		}
	}
	return places, err
}

// existing appends the places of the values at a dotted path within a map.
func (u *updater) existing(places []place, steps []step, doc record.Doc, path string) (_ []place, err *api.Error) {
	for name, v := range doc.All() {
		switch rest, enters := Below(path, name); {
		case !u.spend(1):
			return nil, errSpent
		case path == string(name):
			places = append(places, place{append(slices.Clip(steps), step{path, byName}), v})
		case enters && v.Kind() == record.KindList:
			return nil, badPath()
		case enters && u.hasFields(v):
			if places, err = u.existing(places, append(slices.Clip(steps), step{string(name), byName}), v.Raw(), rest); err != nil {
				return nil, err
			}
		}
	}
	return places, nil
}

// vacant returns the place for a new value at a dotted path. It enters the fields that exist, the
// one with the longest name if there is a choice, and from there on each dot makes a map.
func (u *updater) vacant(path string) ([]place, *api.Error) {
	var steps []step
	for doc := u.doc; ; {
		var outer record.Value
		rest := path
		for name, v := range doc.All() {
			if after, enters := Below(path, name); u.spend(1) && enters && len(after) < len(rest) {
				outer, rest = v, after
			}
		}
		if outer == nil {
			break
		}
		if !u.hasFields(outer) {
			return nil, badPath()
		}
		steps, doc, path = append(steps, step{path[:len(path)-len(rest)-1], byName}), outer.Raw(), rest
	}
	for name := range strings.SplitSeq(path, ".") {
		if steps = append(steps, step{name, byName}); len(steps) > record.MaxDepth {
			return nil, invalid("nested too deep: the depth may be at most %d", record.MaxDepth)
		}
	}
	return []place{{steps: steps}}, nil
}

// outcome returns what an action makes of a value. Nil is absent.
func (u *updater) outcome(op api.Action_Op, old, operand record.Value) (record.Value, *api.Error) {
	isSet := operand.IsSet()
	switch {
	case op == api.Action_SET, op == api.Action_REMOVE:
		return operand, nil
	case op == api.Action_ADD && operand.Kind() == record.KindNumber && old != nil:
		return u.sum(old, operand, false)
	case op == api.Action_ADD && operand.Kind() == record.KindNumber:
		return operand, nil
	case !isSet && operand.Kind() == record.KindMap:
		const text = `a set must be {"$set": […]} with one or more members, which are all numbers, all text or all bytes`
		return nil, invalid(text).Because(api.Error_WRONG_KIND)
	case !isSet:
		return nil, invalid("only a number or a set can be added, and only a set deleted, and not %v", operand.Kind()).Because(api.Error_WRONG_KIND)
	case old != nil && (!old.IsEmptySet() || !u.mayUse(version.EmptySets)) && KindName(old) != KindName(operand):
		return nil, invalid("its kind is %s, and not %s", KindName(old), KindName(operand)).Because(api.Error_WRONG_KIND)
	case !u.spendOn(old, operand):
		return nil, errSpent
	}
	return merge(old.Members(), operand.Members(), op == api.Action_ADD), nil
}

// merge returns the union of two sets, or the first without the second. It is nil if that is empty.
func merge(a, b []record.Value, union bool) record.Value {
	var members []record.Value
	for len(a) > 0 && len(b) > 0 {
		order, _ := record.Compare(a[0], b[0])
		if order < 0 || order == 0 && union {
			members = append(members, a[0])
		} else if union {
			members = append(members, b[0])
		}
		if order <= 0 {
			a = a[1:]
		}
		if order >= 0 {
			b = b[1:]
		}
	}
	if members = append(members, a...); union {
		members = append(members, b...)
	}
	if len(members) == 0 {
		return nil
	}
	return record.Set(members...)
}

func overlap() *api.Error {
	return invalid("the update changes it twice, or both it and a part of it").Because(api.Error_OVERLAP)
}

// add notes that a place is to have a value, or none. Only removals may overlap, since they cannot disagree.
func (u *updater) add(steps []step, v record.Value) *api.Error {
	if u.added += len(v); u.added > record.MaxSerializedBytes {
		return tooLarge()
	}
	at := &u.root
	for _, s := range steps {
		if at.leaf && (at.value != nil || v != nil) {
			return overlap()
		}
		at = at.enter(s)
	}
	if (at.leaf || len(at.inner) > 0) && (v != nil || at.sets()) {
		return overlap()
	}
	*at = edit{step: at.step, leaf: true, value: v}
	return nil
}

func (d *edit) sets() bool { return d.value != nil || slices.ContainsFunc(d.inner, (*edit).sets) }

func (d *edit) madeSet() bool { return d.becameSet || slices.ContainsFunc(d.inner, (*edit).madeSet) }

// rewrite returns what becomes of a value, which may be absent.
func (d *edit) rewrite(v record.Value) record.Value {
	switch {
	case d.leaf:
		return d.value
	case v.Kind() == record.KindList:
		return d.rewriteItems(v)
	}
	v = record.Map(d.rewriteFields(v.Raw()))
	d.becameSet = v.IsSet()
	return v
}

func (d *edit) rewriteFields(doc record.Doc) record.Doc {
	var (
		set    record.Doc
		remove []string
	)
	for name, v := range doc.All() {
		if inner := d.find(step{string(name), byName}); inner != nil {
			inner.old = v
		}
	}
	for _, inner := range d.inner {
		if v := inner.rewrite(inner.old); v != nil {
			set = set.With(inner.name, v)
		} else {
			remove = append(remove, inner.name)
		}
	}
	return record.Update(doc, set, remove)
}

func (d *edit) rewriteItems(list record.Value) record.Value {
	items := slices.Collect(list.Items())
	length := int64(len(items))
	for _, inner := range slices.SortedFunc(slices.Values(d.inner), func(a, b *edit) int { return cmp.Compare(a.index, b.index) }) {
		if inner.index < length {
			items[inner.index] = inner.rewrite(items[inner.index])
		} else {
			items = append(items, inner.value)
		}
	}
	return record.List(slices.DeleteFunc(items, func(v record.Value) bool { return v == nil })...)
}
