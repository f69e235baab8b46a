package auth

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/subtle"
	"encoding/base32"
	"slices"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// An AWS SDK never sends its secret, but signs with it, so whoever checks the signature must know the secret too. The catalog
// has only its hash. So a secret is derived: it is an access key id, followed by a MAC of a random seed under the cluster's
// derivation key. The seed is in the catalog, and the derivation key is with the nodes' certificates, so neither a data
// directory nor a stolen node.key gives a secret. A seed begins with its id.
//
// A node whose certificate is from version 0.1.0 or earlier has no derivation key, and draws wholly random secrets. The id of
// such a secret has to carry it, masked by its hash. journal/features/dynamodb.md has the alternatives.

const (
	// A derived secret has an id and a MAC of so many bytes each. They are spelled in whole letters.
	halfBytes   = 20
	halfLetters = halfBytes * 8 / 5
	seedBytes   = 2 * halfBytes
	// hintBytes of the hash begin the id of a random secret, and say which key it is.
	hintBytes = 4
)

var idEncoding = base32.StdEncoding.WithPadding(base32.NoPadding)

// NewDerivedSecret draws a secret that every holder of the derivation key can work out from the seed.
func NewDerivedSecret(derivationKey []byte) (secret string, seed []byte) {
	seed = make([]byte, seedBytes)
	_, _ = rand.Read(seed) // It never fails.
	return derive(derivationKey, seed), seed
}

func derive(derivationKey, seed []byte) string {
	mac := hmac.New(sha256.New, derivationKey)
	mac.Write(seed)
	return secretPrefix + idEncoding.EncodeToString(slices.Concat(seed[:halfBytes], mac.Sum(nil)[:halfBytes]))
}

// IsDerived reports whether a secret is one of NewDerivedSecret.
func IsDerived(secret string) bool {
	return len(secret) == len(secretPrefix)+2*halfLetters && IsSecret(secret)
}

// AccessKeyID returns the id that goes with an API key's secret, when that is given to an AWS SDK as its secret access key.
func AccessKeyID(secret string) string {
	if IsDerived(secret) {
		return strings.TrimPrefix(secret, secretPrefix)[:halfLetters]
	}
	hash := Hash(secret)
	return idEncoding.EncodeToString(slices.Concat(hash[:hintBytes], mask(hash, []byte(secret))))
}

// SecretOf returns the secret of the API key that has an access key id, or "" if there is none. Whoever sent the id has yet to prove that it knows that.
// It fails if this node cannot work the secret out.
func SecretOf(view *topology.View, derivationKey []byte, accessKeyID string) (string, *api.Error) {
	id, err := idEncoding.DecodeString(accessKeyID)
	if err != nil || len(id) <= hintBytes {
		return "", nil
	}
	for key := range view.EachAPIKey() {
		if len(id) == halfBytes && bytes.HasPrefix(key.Seed, id) {
			if secret := derive(derivationKey, key.Seed); subtle.ConstantTimeCompare(Hash(secret), key.Hash) == 1 {
				return secret, nil
			}
			return "", api.Errorf(api.Error_UNAVAILABLE, "this node cannot check the signatures of that key, since its node.key lacks the derivation key "+
				"with which it was made; ask another node, and renew this one's certificate in a directory with the cluster's derivation.key")
		}
		if bytes.HasPrefix(key.Hash, id[:hintBytes]) {
			if secret := string(mask(key.Hash, id[hintBytes:])); subtle.ConstantTimeCompare(Hash(secret), key.Hash) == 1 {
				return secret, nil
			}
		}
	}
	return "", nil
}

// mask is its own inverse.
func mask(hash, text []byte) []byte {
	pad := sha512.Sum512(append([]byte("access key id:"), hash...))
	return pad[:subtle.XORBytes(pad[:], pad[:], text)]
}
