package catalog

import (
	"cmp"
	"fmt"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// maxAPIKeys is a bound because every node keeps them all.
const maxAPIKeys = 4096

func (l *leader) createAPIKey(e *edit, key *api.APIKey) *api.Error {
	if err := auth.CheckKey(key); err != nil {
		return err
	}
	switch {
	case apiKeyNamed(l.ahead, key.Name) != nil:
		return api.Errorf(api.Error_INVALID, "API key %q already exists; revoke it first, or choose another name", key.Name)
	case l.ahead.APIKeyHashed(key.Hash) != nil:
		return api.Errorf(api.Error_INVALID, "another API key has the same secret")
	case len(l.ahead.APIKeys()) >= maxAPIKeys:
		return api.Errorf(api.Error_INVALID, "there are %d API keys, which is the limit; revoke one first", maxAPIKeys)
	}
	e.last.ApiKey++
	key = key.CloneVT()
	key.Id, key.Suspended, key.Followed = e.last.ApiKey, false, false
	e.apiKeys[key.Id] = key
	l.term.Log().Info("API key created", "name", key.Name)
	return nil
}

func (l *leader) limitAPIKey(e *edit, limit *api.LimitAPIKey) *api.Error {
	key := apiKeyNamed(l.ahead, limit.GetName()).CloneVT()
	if key == nil {
		return api.Errorf(api.Error_NOT_FOUND, "there is no API key named %q", limit.GetName())
	}
	if key.Followed || l.ahead.Role().GetDemotion() != nil { // The backup's rate would soon take the place of this one.
		const text = "API key %q gets its rate from the cluster that takes the writes; set it there"
		return api.Errorf(api.Error_INVALID, text, key.Name).Because(api.Error_STANDBY)
	}
	key.Rate = limit.Rate
	e.apiKeys[key.Id] = key
	l.term.Log().Info("API key has a new rate", "name", key.Name, "rate", key.Rate)
	return nil
}

func (l *leader) revokeAPIKey(e *edit, name string, outcome *wire.AlterOutcome) *api.Error {
	key := apiKeyNamed(l.ahead, name)
	if key == nil {
		outcome.Version = l.ahead.Version
		return api.Errorf(api.Error_NOT_FOUND, "there is no API key named %q", name)
	}
	e.apiKeys[key.Id], outcome.Version = nil, e.version
	l.noteRevoked(e, key)
	l.term.Log().Info("API key revoked", "name", name)
	return nil
}

func (l *leader) suspendAPIKeys(e *edit, meant bool, outcome *wire.AlterOutcome) *api.Error {
	if !meant {
		return api.Errorf(api.Error_INVALID, "suspend_api_keys must be true; enable_api_key ends a suspension")
	}
	for _, key := range l.ahead.APIKeys() {
		key = key.CloneVT()
		key.Suspended, key.SuspendedByBackup = true, false
		e.apiKeys[key.Id], outcome.Version = key, e.version
	}
	l.term.Log().Info("API keys suspended", "count", len(l.ahead.APIKeys()))
	return nil
}

func (l *leader) enableAPIKey(e *edit, name string) *api.Error {
	key := apiKeyNamed(l.ahead, name).CloneVT()
	if key == nil {
		return api.Errorf(api.Error_NOT_FOUND, "there is no API key named %q", name)
	}
	key.Suspended, key.SuspendedByBackup = false, false
	e.apiKeys[key.Id] = key
	l.term.Log().Info("API key enabled", "name", name)
	return nil
}

// refuseRevoked judges a change's credentials again as it is decided. The node that let it in may have been cut off, or
// the change may have waited, and one change is enough for a thief to make a key of its own.
func (l *leader) refuseRevoked(r *shard.Request) bool {
	account, revoked := quota.Account(r.Account), l.machine.options.Revoked
	switch {
	case account.IsKey() && l.ahead.APIKey(uint32(r.Account)) == nil:
		r.Fail(api.Errorf(api.Error_UNAUTHENTICATED, "this API key has been revoked"))
	case account.IsKey() && l.ahead.APIKey(uint32(r.Account)).Suspended:
		r.Fail(api.Errorf(api.Error_UNAUTHENTICATED, "this API key is suspended"))
	case revoked != nil && revoked(account):
		r.Fail(api.Errorf(api.Error_UNAUTHENTICATED, "this certificate has been revoked"))
	default:
		return false
	}
	return true
}

// unfinishedRevocation returns nil once no node can accept a key that a version
// of the catalog lacks, even after a restart. A node that is silent may only be
// cut off, so it counts, unless it is out of use and has stopped taking keys by itself (agent/keys.go).
func (l *leader) unfinishedRevocation(done string, version uint64) *api.Error {
	var unaware, drained []string
	view := l.machine.view
	for _, n := range view.Nodes() {
		if !current(n) || l.roll.contact(n.Id).saved >= version || view.OutOfUse(n.Id) && l.roll.silence(n.Id) >= downAfter {
			continue
		}
		if unaware = append(unaware, n.Name); view.Drained(n.Id) && !view.OutOfUse(n.Id) && l.roll.silence(n.Id) >= downAfter {
			drained = append(drained, n.Name)
		}
	}
	if len(unaware) == 0 {
		return nil
	}
	var advice string
	if len(drained) > 0 {
		advice = fmt.Sprintf("; the drain of %s has not got there either, so start that once, or give it up if its machine is dead", listOf("node", drained))
	}
	return underWay("the catalog %s, but %s may accept it until the news gets there; all other nodes refuse it%s", done, listOf("node", unaware), advice)
}

// noteDrained logs which nodes know that they are drained, since a later leader may never hear from them.
func (l *leader) noteDrained(e *edit) {
	for _, n := range l.ahead.Nodes() {
		c := l.roll.contact(n.Id)
		if !l.ahead.Drained(n.Id) {
			c.drainedAt = 0
			continue
		}
		c.drainedAt = cmp.Or(c.drainedAt, l.ahead.Version)
		if !n.KnowsDrained && c.saved >= c.drainedAt {
			e.node(n.Id).KnowsDrained = true
		}
	}
}

func apiKeyNamed(view *topology.View, name string) *api.APIKey {
	for _, key := range view.APIKeys() {
		if key.Name == name {
			return key
		}
	}
	return nil
}
