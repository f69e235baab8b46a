package partiql

import (
	"strings"

	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/attribute"
	"github.com/ledgerline/ledgerline/record"
)

// value parses a literal or a parameter. After an error it returns null.
func (p *parser) value() record.Value {
	v := p.literal(1)
	if p.err == nil {
		p.fail(record.CheckValue(v))
	}
	if p.err != nil {
		return record.Null()
	}
	return v
}

func (p *parser) literal(depth int) (v record.Value) {
	var err error
	switch {
	case depth > record.MaxDepth:
		p.refuse("Nesting Levels have exceeded supported limits")
	case p.next.kind == quotedText:
		v = record.Text(p.advance().unquoted())
	case p.next.kind == number:
		v, err = attribute.Number(p.advance().text)
	case p.at("-"), p.at("+"):
		sign := p.advance().text
		v, err = attribute.Number(sign + p.advance().text)
	case p.at("TRUE"), p.at("FALSE"):
		v = record.Bool(strings.EqualFold(p.advance().text, "TRUE"))
	case p.take("NULL"):
		v = record.Null()
	case p.at("?") && len(p.parameters) == 0:
		p.refuse(parameterCount)
	case p.take("?"):
		v, p.parameters = p.parameters[0], p.parameters[1:]
	case p.take("["):
		v = record.List(p.elements("]", depth)...)
	case p.take("<<"):
		v, err = attribute.Set(p.elements(">>", depth))
	case p.take("{"):
		v, err = attribute.Map(p.fields(depth))
	default:
		p.stumble("a value")
	}
	if len(v) > record.MaxSerializedBytes {
		p.refuse("Item size has exceeded the maximum allowed size")
	}
	if p.fail(err); p.err != nil {
		return record.Null()
	}
	return v
}

func (p *parser) elements(closing string, depth int) []record.Value {
	if p.take(closing) {
		return nil
	}
	defer p.need(closing)
	return separated(p, ",", func() record.Value { return p.literal(depth + 1) })
}

func (p *parser) fields(depth int) (doc record.Doc) {
	for more := !p.at("}"); more; more = p.take(",") {
		name, isText := p.literal(depth + 1).Text()
		if _, twice := doc.Get(name); twice || !isText {
			p.refuse("The keys of a map must be distinct strings")
		}
		p.fail(attribute.CheckName(name))
		p.need(":")
		doc = doc.With(name, p.literal(depth+1))
	}
	p.need("}")
	return doc
}
