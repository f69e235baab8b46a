package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/go-json-experiment/json"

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
		if !ok || name != strings.TrimRight(name, "!<> ") { // JSON can still spell such a name.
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

const batchHelp = `A JSON list of objects makes a batch, which is no transaction: each has its own
result, and the command fails if any of them does.`

// oneOrMany reads a document as fields does, or a batch of them.
func (r *remote) oneOrMany(args []string) (docs []record.Doc, err error) {
	if len(args) != 1 || !strings.HasPrefix(strings.TrimSpace(args[0]), "[") {
		doc, err := r.fields(args)
		return []record.Doc{doc}, err
	}
	err = json.Unmarshal([]byte(args[0]), &docs)
	return docs, err
}
