package frontend

import (
	"sync"

	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/auth"
)

// An API key that a node's copy of the catalog lacks is either revoked or newer than that copy. A node that is out of
// touch can tell which only if it has had the key, and must otherwise not deny it.

// maxSeenKeys is several times as many as a catalog holds. Forgetting one only turns a denial into "unavailable".
const maxSeenKeys = 1 << 16

// seenKeys has the hashes of the API keys that the node has known since it started.
type seenKeys struct {
	mu      sync.Mutex
	version uint64
	hashes  map[string]bool
}

func (k *seenKeys) note(view *topology.View) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if view.Version == k.version {
		return
	}
	if k.version = view.Version; k.hashes == nil || len(k.hashes) > maxSeenKeys {
		k.hashes = map[string]bool{}
	}
	for key := range view.EachAPIKey() {
		k.hashes[string(key.Hash)] = true
	}
}

func (k *seenKeys) has(hash []byte) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.hashes[string(hash)]
}

// mayBeNewKey reports whether a caller's key may have been made since the node last heard from the catalog.
func (s *Server) mayBeNewKey(b *Backend, caller auth.Caller) bool {
	return caller.KeyHash != nil && b.CatalogAnswers != nil && !b.CatalogAnswers() &&
		b.Host.View().APIKeyHashed(caller.KeyHash) == nil && !s.seenKeys.has(caller.KeyHash)
}
