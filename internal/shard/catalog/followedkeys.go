package catalog

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/auth"
)

// A standby has its backup's API keys beside its own. They are told apart by their hashes, since both clusters may have
// used one name.

func (e *edit) apiKey(id uint32) *api.APIKey {
	if e.apiKeys[id] == nil {
		e.apiKeys[id] = e.from.APIKey(id).CloneVT()
	}
	return e.apiKeys[id]
}

func hashStart(key *api.APIKey) uint64 { return binary.BigEndian.Uint64(key.Hash) }

// noteRevoked keeps the backup from bringing back a key that is revoked in a cluster which takes no writes.
func (l *leader) noteRevoked(e *edit, key *api.APIKey) {
	if key.Followed || l.ahead.Role().GetDemotion() != nil {
		role := e.role()
		role.Revoked = append(role.Revoked[max(len(role.Revoked)-maxAPIKeys+1, 0):], hashStart(key))
	}
}

func (l *leader) followKeys(e *edit, keys []*api.APIKey) *api.Error {
	wanted := map[string]*api.APIKey{}
	for _, key := range keys {
		if err := auth.CheckKey(key); err != nil {
			return err
		}
		if !slices.Contains(l.ahead.Role().Revoked, hashStart(key)) {
			wanted[string(key.Hash)] = key
		}
	}
	names := map[string]bool{}
	for _, had := range l.ahead.APIKeys() {
		key := wanted[string(had.Hash)]
		delete(wanted, string(had.Hash))
		if key == nil && had.Followed {
			e.apiKeys[had.Id] = nil
			l.term.Log().Info("API key revoked, as in the backup", "name", had.Name)
			continue
		}
		if names[had.Name] = true; key == nil {
			continue
		}
		next, own := had.CloneVT(), had.Suspended && !had.SuspendedByBackup // Only an operator ends this cluster's own suspension.
		next.Followed, next.Rate, next.Suspended, next.SuspendedByBackup = true, key.Rate, own || key.Suspended, !own && key.Suspended
		if !next.EqualVT(had) {
			e.apiKeys[had.Id] = next
		}
	}
	if len(names)+len(wanted) > maxAPIKeys {
		*e = *l.edit()
		return api.Errorf(api.Error_INVALID, "with the backup's API keys the standby would have over %d; revoke some", maxAPIKeys)
	}
	for _, key := range keys {
		if wanted[string(key.Hash)] != key {
			continue
		}
		e.last.ApiKey++
		added := key.CloneVT()
		added.Id, added.Followed, added.SuspendedByBackup = e.last.ApiKey, true, key.Suspended
		for n := 2; names[added.Name]; n++ {
			added.Name = fmt.Sprintf("%.240s-%d", key.Name, n)
		}
		e.apiKeys[added.Id], names[added.Name] = added, true
		l.term.Log().Info("API key created, as in the backup", "name", added.Name)
	}
	return nil
}
