package httpconn

import (
	"hash/maphash"
	"net/http"
	"sync/atomic"
)

// A request's head is its first line and its headers. Most clients send the same few heads again and again, which differ
// in little but the path and the body's length. So a server remembers what it has made of them. Only the very same bytes
// find an entry.

// These keep the cache within 8 MB.
const cachedHeads, maxCachedCost = 2048, 2 << 10

// heads is a cache of usual heads. It is safe for concurrent use.
type heads struct {
	seed  maphash.Seed
	slots [cachedHeads]headSlot
}

type headSlot struct {
	head atomic.Pointer[head]
	// missed is the hash of the last head that was not found here.
	missed atomic.Uint64
}

// head never changes. Each handler gets a shallow copy of the request, and so shares its Header and URL with others.
type head struct {
	text    string
	request *http.Request
}

// get returns the request for a head, which has no body and must not be changed. Parse returns nil for an unusual one.
func (h *heads) get(text []byte, parse func([]byte) *http.Request) *http.Request {
	hash := maphash.Bytes(h.seed, text)
	slot := &h.slots[hash%cachedHeads]
	if known := slot.head.Load(); known != nil && known.text == string(text) {
		return known.request
	}
	r := parse(text)
	// A head is kept when it comes for the second time, so those with a signature or an id of their own displace none.
	if r != nil && slot.missed.Swap(hash) == hash && headerCost(text) <= maxCachedCost {
		slot.head.Store(&head{string(text), r})
	}
	return r
}
