package httpapi

import (
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/record"
)

// condition holds terms that must all hold, not yet made into trees. A body gives a list of them, or just one.
type condition []record.Value

func (c *condition) UnmarshalJSONFrom(d *jsontext.Decoder) error {
	if kind := d.PeekKind(); kind == '[' || kind == 'n' {
		return json.UnmarshalDecode(d, (*[]record.Value)(c))
	}
	*c = make(condition, 1)
	return json.UnmarshalDecode(d, &(*c)[0])
}

func (c condition) tree(name string) (*api.Condition, error) {
	if len(c) == 0 {
		return nil, nil
	}
	var p expr.Parser
	all := expr.And()
	for _, term := range c {
		all.Terms = append(all.Terms, p.Condition(term))
	}
	switch {
	case p.Err != nil:
		return nil, within(name, p.Err)
	case len(c) == 1:
		return all.Terms[0], nil
	}
	return all, nil
}

// within says in which part of a body an error lies.
func within(part string, err error) error {
	return invalid("%s: %s", part, public(err, api.Error_INVALID).Message)
}
