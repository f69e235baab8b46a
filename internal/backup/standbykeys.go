package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
)

const (
	// keysAtOnce bounds the keys and the grants of one request, together. With three to eight fields each, they keep within a node's limits.
	keysAtOnce = 768
	// hashStartBytes is as in api.FollowKeys.
	hashStartBytes = 8
)

// followKeys gives the standby the API keys of a cut. Those never go back to an earlier cut, which may have some that are revoked.
func (f *follower) followKeys(ctx context.Context, m *archive.Manifest) error {
	if m.ThroughUs < f.keysOfUs {
		return fmt.Errorf("the backup at %v ends at %s, but the standby has already had its API keys of %s", f.store,
			archive.Moment(m.ThroughUs), archive.Moment(f.keysOfUs))
	}
	f.keysOfUs = m.ThroughUs
	if f.keys != nil && slices.EqualFunc(*f.keys, m.APIKeys, archive.Key.Equal) {
		return nil
	}
	requests := f.keyRequests(m.APIKeys)
	f.keys = nil
	for _, keys := range requests {
		if f.checksEras {
			keys.CutUs = m.ThroughUs
		}
		if err := f.alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_FollowKeys{FollowKeys: keys}}); err != nil {
			f.fenced = false // It may yet arrive, after a later one.
			return fmt.Errorf("the backup's %d API keys: %w", len(m.APIKeys), err)
		}
	}
	f.keys = &m.APIKeys
	return nil
}

// keepFollowingKeys follows the keys of later cuts until the function that it returns is called, since a revocation must not
// wait for hours while a table is restored. Meanwhile the follower must neither fence nor follow keys itself.
func (f *follower) keepFollowingKeys(ctx context.Context) (stop func()) {
	return repeat(ctx, idleStep, func(ctx context.Context) {
		if m, err := f.load(ctx); err == nil && f.fenced { // The next step tells of a failure.
			_ = f.followKeys(ctx, m)
		}
	})
}

// keyRequests leaves out the keys that the standby has as they are. Each request lists all that stay, so the first makes every revocation.
// Before data format 7 a single one must have all keys.
func (f *follower) keyRequests(keys []archive.Key) []*api.FollowKeys {
	last := &api.FollowKeys{}
	requests, sent := []*api.FollowKeys{last}, map[string]*api.APIKey{}
	if f.checksEras {
		for _, key := range keys {
			last.Kept = append(last.Kept, key.Hash[:min(len(key.Hash), hashStartBytes)]...)
		}
		for i := 0; f.keys != nil && i < len(*f.keys); i++ {
			sent[string((*f.keys)[i].Hash)] = (*f.keys)[i].APIKey
		}
	}
	size := 0
	for _, key := range keys {
		if key.EqualVT(sent[string(key.Hash)]) {
			continue
		}
		if size += 1 + len(key.Grants); f.checksEras && size > keysAtOnce {
			last, size = &api.FollowKeys{Kept: last.Kept}, 1+len(key.Grants)
			requests = append(requests, last)
		}
		last.Keys = append(last.Keys, key.APIKey)
	}
	return requests
}
