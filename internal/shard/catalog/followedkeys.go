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

// maxStandbyKeys has room for the backup's keys and the standby's own, even if the other cluster has been a standby too.
const maxStandbyKeys = 3 * maxAPIKeys

// followKeysOfCut notes the cut, so that no later follower takes the keys of a manifest that has been put back.
func (l *leader) followKeysOfCut(e *edit, c *api.FollowKeys) *api.Error {
	err := l.followKeys(e, c.GetKeys(), c.GetKept())
	if err == nil && c.GetCutUs() > l.ahead.Role().GetFollowing().GetKeysOfUs() {
		e.role().Following.KeysOfUs = c.CutUs
	}
	return err
}

// followKeys takes the fields of an api.FollowKeys.
func (l *leader) followKeys(e *edit, keys []*api.APIKey, kept []byte) *api.Error {
	wanted, stays := map[string]*api.APIKey{}, map[uint64]bool{}
	for _, key := range keys {
		if err := auth.CheckKey(key); err != nil {
			return err
		}
		if !slices.Contains(l.ahead.Role().Revoked, hashStart(key)) {
			wanted[string(key.Hash)] = key
		}
	}
	for ; len(kept) >= 8; kept = kept[8:] {
		stays[binary.BigEndian.Uint64(kept)] = true
	}
	names := map[string]bool{}
	for _, had := range l.ahead.APIKeys() {
		key := wanted[string(had.Hash)]
		// A key's rights never change, so one that has others under the same secret is another key.
		remade := key != nil && (had.Expires != key.Expires || !slices.EqualFunc(had.Grants, key.Grants, (*api.Grant).EqualVT))
		if remade || key == nil && had.Followed && !stays[hashStart(had)] {
			e.apiKeys[had.Id] = nil
			l.term.Log().Info("API key revoked, as in the backup", "name", had.Name)
			continue
		}
		delete(wanted, string(had.Hash))
		if names[had.Name] = true; key == nil {
			continue
		}
		next := had.CloneVT()
		next.Followed, next.Rate = true, key.Rate
		if followSuspension(next, had, key); !next.EqualVT(had) {
			e.apiKeys[had.Id] = next
		}
	}
	if len(names)+len(wanted) > maxStandbyKeys {
		*e = *l.edit()
		return api.Errorf(api.Error_INVALID, "with the backup's API keys the standby would have over %d; revoke some", maxStandbyKeys)
	}
	for _, key := range keys {
		if wanted[string(key.Hash)] != key {
			continue
		}
		e.last.ApiKey++
		added := key.CloneVT()
		added.Id, added.Followed = e.last.ApiKey, true
		followSuspension(added, l.ahead.APIKeyHashed(key.Hash), key)
		for n := 2; names[added.Name]; n++ {
			added.Name = fmt.Sprintf("%.240s-%d", key.Name, n)
		}
		e.apiKeys[added.Id], names[added.Name] = added, true
		l.term.Log().Info("API key created, as in the backup", "name", added.Name)
	}
	return nil
}

// followSuspension keeps this cluster's own suspension of the key that it had, if any, since only an operator ends that.
func followSuspension(next, had, inBackup *api.APIKey) {
	own := had.GetSuspended() && !had.SuspendedByBackup
	next.Suspended, next.SuspendedByBackup = own || inBackup.Suspended, !own && inBackup.Suspended
}
