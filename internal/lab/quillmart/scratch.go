package quillmart

import (
	"sync"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

// scratch is the memory of one call's request. It is used again once the
// call has returned, so a Cluster must keep no part of a request for longer.
type scratch struct {
	write api.WriteRequest
	query api.QueryRequest
	// These are empty, but have room. A longer document gets memory of its own.
	key, fields record.Doc
}

var idleScratch = sync.Pool{New: func() any {
	return &scratch{key: make(record.Doc, 0, 64), fields: make(record.Doc, 0, 4<<10)}
}}

func takeScratch() *scratch { return idleScratch.Get().(*scratch) }

func (m *scratch) release() { idleScratch.Put(m) }
