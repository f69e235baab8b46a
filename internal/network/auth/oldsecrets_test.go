package auth

import (
	"errors"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

// The thief of a disk has the catalog, and no derivation key. So has a node with a certificate of version 0.1.0.
func TestAnAccessKeyIDAndADiskGiveNoSecret(t *testing.T) {
	derived, seed := NewDerivedSecret([]byte("the cluster's derivation key"))
	random := NewSecret()
	disk := new(topology.View).Apply(&api.Delta{Version: 1, ApiKeys: []*api.APIKey{
		{Id: 1, Name: "new", Hash: Hash(derived), Seed: seed}, {Id: 2, Name: "old", Hash: Hash(random)},
	}})
	if found, _ := SecretOf(disk, nil, AccessKeyID(derived)); found != "" {
		t.Error("they give a derived secret")
	}
	var given error
	if found, _ := SecretOf(disk, nil, AccessKeyID(random)); found == random {
		given = errors.New("they give it")
	}
	xfail.Known(t, "the secret of an older API key can be worked out", given)
}
