package cli

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/record"
)

const conditionHelp = `A CONDITION is one comparison with = != < <= > or >=, such as 'total>=100', or any
condition in the JSON of the HTTP API, such as '{"field": "tags", "op": "contains", "value": "a"}'.
Repeat the flag for several. Text that could be misread needs JSON's quotes, as in 'note="a=b"'.`

var (
	comparison = regexp.MustCompile(`(?s)^\s*(.+?)\s*(!=|<=|>=|==|<|>|=)\s*(.*)$`)
	operators  = map[string]api.Condition_Op{
		"=": client.Equal, "==": client.Equal, "!=": client.NotEqual,
		"<": client.Less, "<=": client.LessOrEqual, ">": client.Greater, ">=": client.GreaterOrEqual,
	}
	// doubtfulName matches quotes, operators of other languages, and words that join conditions.
	doubtfulName = regexp.MustCompile("(?i)['\"`‘’“”!<>=&|,;()]|[~^*+:-]$|(^|\\s)(not|and|or)\\s")
)

// misreadings are the shapes of unquoted text that its writer may have meant as something else.
// Taken for text they would differ from every value, and so let a write through that != was to guard.
var misreadings = []struct {
	shape *regexp.Regexp
	might string
}{
	{regexp.MustCompile(`[<>=|;]|&&|\s&\s|^[!~]|,\S|(?i:\s(and|or)(\s|$))`), "hold a further comparison or value (repeat the flag for each)"},
	{regexp.MustCompile("^['\"`‘“]"), "be meant as quoted text"},
	{regexp.MustCompile(`^[\[{(]`), "be meant as a list or a map"},
	{regexp.MustCompile(`^[-+]?(\.\d+|\d+\.)([eE][-+]?\d+)?$|^\+\d+\.\d+$`), "be meant as a number, which JSON spells as in 0.5"},
	{regexp.MustCompile(`^(?i:true|false|null)$`), "be meant as true, false or null"},
	{regexp.MustCompile(`^$|\s$`), "be incomplete"},
}

// looseInteger is text, such as a postal code or a telephone number, unless it is ordered.
var looseInteger = regexp.MustCompile(`^[-+]?\d[\d_]*$`)

func parseConditions(texts []string) (conditions []client.Condition, _ error) {
	for _, text := range texts {
		if v := parseValue(text); v.Kind() == record.KindMap || v.Kind() == record.KindList {
			var p expr.Parser
			tree := p.Condition(v)
			if p.Err != nil {
				return nil, p.Err
			}
			conditions = append(conditions, client.Condition{Tree: expr.AbsentAsNull(tree)})
			continue
		}
		name, op, value, err := parseComparison(text)
		if err != nil {
			return nil, err
		}
		conditions = append(conditions, client.Condition{Field: name, Op: op, Value: value})
	}
	return conditions, nil
}

// parseComparison refuses any text that has a second reading.
func parseComparison(text string) (name string, _ api.Condition_Op, _ record.Value, _ error) {
	parts := comparison.FindStringSubmatch(text)
	if parts == nil || strings.ContainsAny(parts[1][:1], "{[") || doubtfulName.MatchString(parts[1]) {
		return "", 0, nil, fmt.Errorf("%q is not a comparison such as 'total>=100', nor a condition in JSON", text)
	}
	name, op, spelled := parts[1], operators[parts[2]], parts[3]
	if value, err := record.ValueFromJSON([]byte(spelled)); err == nil {
		return name, op, value, nil
	}
	const doubt = "in %q the value might %s; if it is text, put it in double quotes"
	for _, m := range misreadings {
		if m.shape.MatchString(spelled) {
			return "", 0, nil, fmt.Errorf(doubt, text, m.might)
		}
	}
	if op != client.Equal && op != client.NotEqual && looseInteger.MatchString(spelled) {
		return "", 0, nil, fmt.Errorf(doubt, text, "be meant as a number")
	}
	return name, op, record.Text(spelled), nil
}

// where reads the terms of an index's where.
func (r *remote) where(args []string) (doc record.Doc, _ error) {
	if len(args) == 1 && (args[0] == "-" || strings.HasPrefix(strings.TrimSpace(args[0]), "{")) {
		return r.fields(args)
	}
	for _, arg := range args {
		name, op, value, err := parseComparison(arg)
		if err != nil {
			return nil, err
		} else if op != client.Equal {
			return nil, fmt.Errorf("--where %q: an index's where tests only for equality, as in status=open", arg)
		}
		doc = doc.With(name, value)
	}
	return doc, record.Check(doc)
}

// checkFieldLists refuses a space beside a comma, which would become part of a field's name.
func checkFieldLists(lists ...[]string) error {
	for _, list := range lists {
		for _, name := range list {
			if name != strings.TrimSpace(name) {
				return fmt.Errorf("field %q begins or ends with a space: leave that out, or use the HTTP API if it is part of the name", name)
			}
		}
	}
	return nil
}
