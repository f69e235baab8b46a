package history

import "time"

// Rise is a stretch of time in which the cluster went to data format 6, which reads some paths in another way than those before it.
// No node was at that format before From, and all were by To.
type Rise struct {
	From time.Duration `json:"from"`
	To   time.Duration `json:"to"`
}

// A Reading is one of the two ways in which the paths of conditions, filters and operands are read.
type Reading bool

// Before format 6, a dotted path that met a list had that list as its value, and a field that is called "a[0]" came before the item.
const Current, Earlier Reading = false, true

// Readings returns the ways in which the call's paths may have been read. A retry may get the answer of an earlier try,
// and a call without an answer may be served at any time.
func (op *Op) Readings() []Reading {
	switch {
	case op.rise == nil || op.Sent > op.rise.To && !op.Retry:
		return []Reading{Current}
	case op.Done < op.rise.From && op.Failure != Unknown:
		return []Reading{Earlier}
	}
	return []Reading{Current, Earlier}
}
