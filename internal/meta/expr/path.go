package expr

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/record"
)

// A value's dotted path is the names that lead to it, joined by dots. So "profile.email"
// is the email in {"profile": {"email": …}}, and equally the field of
// {"profile.email": …}. There is no escape for a dot, and so no spelling of a
// record that an index on that path overlooks. The price is that one record can
// have two values at one path, which whoever needs a single value must refuse.
//
// A list has no fields, so to a condition or an operand a dotted path that meets one on its way is absent.
// To an index it has the whole list as its value, so that the index refuses the record instead of leaving it out.

// Below returns what is left of a dotted path once it has entered the named field.
func Below(path string, name []byte) (rest string, ok bool) {
	if len(path) <= len(name) || path[len(name)] != '.' || path[:len(name)] != string(name) {
		return "", false
	}
	return path[len(name)+1:], true
}

// AppendValues appends every value that an index finds at a dotted path. It also returns how many fields it passed.
func AppendValues(dst []record.Value, doc record.Doc, path string) (_ []record.Value, passed int) {
	return appendValues(dst, doc, path, true)
}

func appendValues(dst []record.Value, doc record.Doc, path string, listsOnTheWay bool) (_ []record.Value, passed int) {
	for name, v := range doc.All() {
		passed++
		rest, enters := Below(path, name)
		switch {
		case path == string(name), enters && listsOnTheWay && v.Kind() == record.KindList:
			dst = append(dst, v)
		case enters && v.Kind() == record.KindMap:
			var inside int
			dst, inside = appendValues(dst, v.Raw(), rest, listsOnTheWay)
			passed += inside
		}
	}
	return dst, passed
}

func (e *Evaluator) dottedValues(dst []record.Value, path string) []record.Value {
	dst, passed := appendValues(dst, e.doc, path, !e.mayUse(version.OnePathSyntax))
	e.spend(passed)
	return dst
}

// values appends what the record has at a path.
func (e *Evaluator) values(dst []record.Value, p *api.Path) []record.Value {
	if !e.spend(1) {
		return dst
	}
	start, steps := len(dst), p.Steps
	if p.Dotted == "" {
		dst, steps = append(dst, e.field(e.doc, steps[0].Name)), steps[1:]
	} else {
		dst = e.dottedValues(dst, p.Dotted)
	}
	found := dst[:start]
	for _, v := range dst[start:] {
		for _, s := range steps {
			v = e.child(v, stepOf(s))
		}
		if v != nil {
			found = append(found, v)
		}
	}
	return found
}

// Lookup returns the value at a checked path, or nil unless there is exactly one.
func Lookup(doc record.Doc, p *api.Path) record.Value {
	var e Evaluator
	e.begin(doc)
	v, _ := e.value(&api.Operand{Op: api.Operand_PATH, Path: p})
	return v
}

// step is an api.Step that can be a map's key. Its index is byName for a field.
type step struct {
	name  string
	index int64
}

const byName = -1

func stepOf(s *api.Step) step {
	if s.Index != nil {
		return step{index: int64(*s.Index)}
	}
	return step{s.Name, byName}
}

// fits reports whether a value is of the kind that the step leads into.
func (e *Evaluator) fits(s step, v record.Value) bool {
	if s.index == byName {
		return e.hasFields(v)
	}
	return v.Kind() == record.KindList
}

// hasFields leaves out sets, so that no update turns one into an ordinary map by giving it a second field.
// A map that begins as a set does may prove to be none only at its last member, so that is paid for first.
func (e *Evaluator) hasFields(v record.Value) bool {
	fields, isMap := v.Map()
	for first := range fields.All() {
		return string(first) != record.SetName || e.spendOnShape(v) && !v.IsSet()
	}
	return isMap
}

func (e *Evaluator) child(v record.Value, s step) record.Value {
	switch {
	case !e.fits(s, v):
		return nil
	case s.index == byName:
		return e.field(v.Raw(), s.name)
	}
	for item := range v.Items() {
		if !e.spend(1) || s.index == 0 {
			return item
		}
		s.index--
	}
	return nil
}

func (e *Evaluator) field(doc record.Doc, name string) record.Value {
	for field, v := range doc.All() {
		if !e.spend(1) || string(field) == name {
			return v
		}
	}
	return nil
}

var (
	indexed  = regexp.MustCompile(`^([^\[]+)((?:\[\d{1,9}\](?:\.[^.\[]+)*)+)$`)
	stepText = regexp.MustCompile(`\[\d+\]|\.[^.\[]+`)
)

// ParsePath reads a dotted path, which may go on into lists, as "lines[2].sku" does. Any other text is all names.
func ParsePath(text string) *api.Path {
	if !strings.Contains(text, "[") || len(text) > maxDottedBytes {
		return &api.Path{Dotted: text}
	}
	parts := indexed.FindStringSubmatch(text)
	if parts == nil {
		return &api.Path{Dotted: text}
	}
	p := &api.Path{Dotted: parts[1]}
	for _, s := range stepText.FindAllString(parts[2], -1) {
		if s[0] == '.' {
			p.Steps = append(p.Steps, &api.Step{Name: s[1:]})
		} else {
			index, _ := strconv.Atoi(s[1 : len(s)-1])
			p.Steps = append(p.Steps, &api.Step{Index: new(uint32(index))})
		}
	}
	return p
}

// describe spells a path for an error.
func describe(p *api.Path) string { return fmt.Sprintf("%.128q", spell(p)) }

// isText reports whether ParsePath can make a path.
func isText(p *api.Path) bool { return len(p.Steps) == 0 || ParsePath(spell(p)).EqualVT(p) }

func spell(p *api.Path) string {
	text := p.Dotted
	for i, s := range p.Steps {
		switch {
		case s.Index != nil:
			text += fmt.Sprintf("[%d]", *s.Index)
		case i == 0 && text == "":
			text = s.Name
		default:
			text += "." + s.Name
		}
	}
	return text
}
