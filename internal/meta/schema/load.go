package schema

import (
	"github.com/ledgerline/ledgerline/internal/sys/contain"
	"github.com/ledgerline/ledgerline/record"
)

// CheckLoaded returns the key of a record that a load may give the table.
func (p *Prepared) CheckLoaded(doc record.Doc) (key []byte, err error) {
	defer contain.Panic(contain.As(&err))
	if err = record.Check(doc); err == nil {
		key, err = Key(p.Table, doc)
	}
	for at := 0; at < len(p.Locals) && err == nil; at++ {
		_, _, err = p.Locals[at].Entry(doc, key)
	}
	return key, err
}
