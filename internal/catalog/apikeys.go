package catalog

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/access"
	"github.com/ledgerline/ledgerline/internal/topology"
)

// maxAPIKeys is a bound because every node keeps them all.
const maxAPIKeys = 4096

func (l *leader) createAPIKey(e *edit, key *api.APIKey) *api.Error {
	if err := access.CheckKey(key); err != nil {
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
	key.Id = e.last.ApiKey
	e.apiKeys[key.Id] = key
	l.term.Log().Info("API key created", "name", key.Name)
	return nil
}

func (l *leader) revokeAPIKey(e *edit, name string) *api.Error {
	key := apiKeyNamed(l.ahead, name)
	if key == nil {
		return api.Errorf(api.Error_NOT_FOUND, "there is no API key named %q", name)
	}
	e.apiKeys[key.Id] = nil
	l.term.Log().Info("API key revoked", "name", name)
	return nil
}

func apiKeyNamed(view *topology.View, name string) *api.APIKey {
	for _, key := range view.APIKeys() {
		if key.Name == name {
			return key
		}
	}
	return nil
}
