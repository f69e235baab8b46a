package cli

import (
	"fmt"
	"io"
	"regexp"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/record"
)

const fieldsHelp = `Fields are given as NAME=VALUE, or as one JSON object, or as - to read that from
standard input. A VALUE is read as JSON if it can be, and otherwise as text: so
id=7 is a number, email=ada@example.com is text, and zip='"12345"' is text too.`

// fields reads a document as fieldsHelp says. No arguments give nil.
func (r *remote) fields(args []string) (doc record.Doc, err error) {
	if len(args) == 1 && args[0] == "-" {
		text, err := io.ReadAll(io.LimitReader(r.in, 8*record.MaxBytes))
		if err != nil {
			return nil, err
		}
		return record.FromJSON(text)
	}
	if len(args) == 1 && strings.HasPrefix(strings.TrimSpace(args[0]), "{") {
		return record.FromJSON([]byte(args[0]))
	}
	for _, arg := range args {
		name, text, ok := strings.Cut(arg, "=")
		if !ok {
			return nil, fmt.Errorf("%q is neither NAME=VALUE nor a JSON object", arg)
		}
		doc = doc.With(name, parseValue(text))
	}
	return doc, record.Check(doc)
}

func parseValue(text string) record.Value {
	if value, err := record.ValueFromJSON([]byte(text)); err == nil {
		return value
	}
	return record.Text(text)
}

var (
	comparison = regexp.MustCompile(`(?s)^(.+?)\s*(!=|<=|>=|==|<|>|=)\s*(.*)$`)
	operators  = map[string]api.Condition_Op{
		"=": client.Equal, "==": client.Equal, "!=": client.NotEqual,
		"<": client.Less, "<=": client.LessOrEqual, ">": client.Greater, ">=": client.GreaterOrEqual,
	}
)

func parseCondition(text string) (client.Condition, error) {
	parts := comparison.FindStringSubmatch(text)
	if parts == nil {
		return client.Condition{}, fmt.Errorf("%q is not a comparison such as 'total>=100'", text)
	}
	return client.Condition{Field: parts[1], Op: operators[parts[2]], Value: parseValue(parts[3])}, nil
}
