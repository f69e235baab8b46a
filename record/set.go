package record

import (
	"cmp"
	"slices"
)

// A set is not a kind of its own. It is a map whose only field is "$set", and holds a list of the members. So every
// release stores and returns it as it does any map, and it needs no escape in JSON. Only the operations on sets, such
// as adding a member, look at its shape. journal/features/sets.md has the other designs.

// SetName is the only field of a map that is a set: {"$set": [1, 2]}.
const SetName = "$set"

// Set makes a set. It sorts the members, and keeps the first of any that are equal.
// The result is a mere map unless there are members, which are all numbers, all text or all bytes.
func Set(members ...Value) Value {
	return Map(Doc(nil).With(SetName, List(distinct(slices.Clone(members))...)))
}

// IsSet reports whether a value is a set. Its list may have the members in any order, and more than once.
func (v Value) IsSet() bool { return v.memberList() != nil }

// IsEmptySet reports whether a value is what [Set] or [SetOf] makes of no members. That is a mere map, which
// has no kind of member. But it has the size 0, and members can be added to it.
func (v Value) IsEmptySet() bool {
	fields, _ := v.Map()
	name, list, rest, ok := fields.next()
	return ok && len(rest) == 0 && string(name) == SetName && (list.Kind() == KindNull || list.Kind() == KindList && len(list.Raw()) == 0)
}

// MemberKind returns the kind of a set's members, or KindNull for any other value.
func (v Value) MemberKind() Kind {
	for member := range v.memberList().Items() {
		return member.Kind()
	}
	return KindNull
}

// Members returns each member of a set once, in rising order. It returns nil for any other value.
func (v Value) Members() []Value { return distinct(slices.Collect(v.memberList().Items())) }

// memberList returns the list inside a set, or nil for any other value.
func (v Value) memberList() Value {
	fields, _ := v.Map()
	name, list, rest, ok := fields.next()
	if !ok || len(rest) > 0 || string(name) != SetName {
		return nil
	}
	kind := KindNull
	for member := range list.Items() {
		if member.Kind() < KindNumber || member.Kind() > KindBytes || kind != KindNull && member.Kind() != kind {
			return nil
		}
		kind = member.Kind()
	}
	if kind == KindNull {
		return nil
	}
	return list
}

// distinct sorts values in place, and drops those that equal an earlier one.
func distinct(values []Value) []Value {
	order := func(a, b Value) int {
		order, _ := Compare(a, b)
		return cmp.Or(cmp.Compare(a.Kind(), b.Kind()), order)
	}
	slices.SortStableFunc(values, order)
	return slices.CompactFunc(values, func(a, b Value) bool { return order(a, b) == 0 })
}
