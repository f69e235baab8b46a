package archive

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// Dated is one of a table's definitions, with the time that the catalog gave it. That is 0 in data format 4.
type Dated struct {
	SinceUs int64
	Table   *api.Table
}

// Extend has a copy reach a moment, given its table's latest definitions up to then. There must be at least one.
func (c *Copy) Extend(throughUs int64, definitions []Dated) {
	last := definitions[len(definitions)-1]
	add := func(s Schema, table *api.Table) {
		// A moment that the copy has had keeps its definition, even if the catalog's clock is behind.
		s.FromUs, s.Table = min(max(s.FromUs, c.ThroughUs+1), throughUs), Definition{table}
		c.Schemas = append(c.Schemas, s)
	}
	known := slices.IndexFunc(definitions, func(d Dated) bool { return d.SinceUs == c.DefinedUs })
	switch {
	case c.FromUs == 0:
		add(Schema{FromUs: throughUs}, last.Table)
	case c.DefinedUs == 0:
		if !last.Table.EqualVT(c.SchemaAt(c.ThroughUs)) {
			add(Schema{FromUs: throughUs, AfterUs: c.ThroughUs}, last.Table)
		}
	default:
		for i, d := range definitions {
			if known < 0 && i == 0 {
				add(Schema{FromUs: d.SinceUs, AfterUs: c.ThroughUs, Missed: true}, d.Table)
			} else if i > known {
				add(Schema{FromUs: d.SinceUs}, d.Table)
			}
		}
	}
	c.FromUs, c.ThroughUs, c.DefinedUs = cmp.Or(c.FromUs, throughUs), throughUs, last.SinceUs
}

// SchemaAt returns the last definition that the table is known to have had, up to a moment that the copy has.
func (c *Copy) SchemaAt(atUs int64) (table *api.Table) {
	for _, s := range c.Schemas {
		if s.FromUs <= atUs {
			table = s.Table.Table
		}
	}
	return table
}

// NextSchema returns the next known definition if that of a moment is in doubt, or else nil.
func (c *Copy) NextSchema(atUs int64) *Schema {
	for _, s := range c.Schemas {
		if s.AfterUs != 0 && s.AfterUs < atUs && atUs < s.FromUs {
			return &s
		}
	}
	return nil
}
