package auth

import (
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

func TestADerivedSecretTakesBothTheCatalogAndANodesKey(t *testing.T) {
	key := []byte("the cluster's derivation key")
	secret, seed := NewDerivedSecret(key)
	id := AccessKeyID(secret)
	with := func(seed []byte) *topology.View {
		return new(topology.View).Apply(&api.Delta{Version: 1, ApiKeys: []*api.APIKey{{Id: 1, Hash: Hash(secret), Seed: seed}}})
	}
	if found, err := SecretOf(with(seed), key, id); found != secret {
		t.Fatalf("a node cannot work the secret out: %v", err)
	}
	for _, other := range [][]byte{nil, make([]byte, 32), Hash(secret)} {
		if found, err := SecretOf(with(seed), other, id); found != "" || err.GetCode() != api.Error_UNAVAILABLE {
			t.Errorf("a node with the derivation key %x found %q, with %v", other, found, err)
		}
	}
	for _, guess := range [][]byte{seed[:halfBytes], slices.Concat(seed[:halfBytes], make([]byte, halfBytes))} {
		if derive(key, guess) == secret {
			t.Error("the id and a stolen node.key give the secret")
		}
	}
}
