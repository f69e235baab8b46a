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

	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// An AWS SDK never sends its secret, but signs with it, so whoever checks the signature must know the secret too. The catalog
// has only its hash. So a secret is derived: it is a random access key id, followed by a MAC of that id under the cluster's
// derivation key. Nodes keep that key with their certificates, so an id and a data directory together give nothing.
//
// A node whose certificate is from version 0.1.0 or earlier has no derivation key, and draws wholly random secrets. The id of
// such a secret has to carry it, masked by its hash. journal/features/dynamodb.md has the alternatives.

const (
	// A derived secret has an id and a MAC of so many bytes each. They are spelled in whole letters.
	halfBytes   = 20
	halfLetters = halfBytes * 8 / 5
	// hintBytes of the hash begin the id of a random secret, and say which key it is.
	hintBytes = 4
)

var idEncoding = base32.StdEncoding.WithPadding(base32.NoPadding)

// NewDerivedSecret draws a secret that every holder of the derivation key can work out from its access key id.
func NewDerivedSecret(derivationKey []byte) string {
	id := make([]byte, halfBytes)
	_, _ = rand.Read(id) // It never fails.
	return derive(derivationKey, id)
}

func derive(derivationKey, id []byte) string {
	mac := hmac.New(sha256.New, derivationKey)
	mac.Write(id)
	return secretPrefix + idEncoding.EncodeToString(slices.Concat(id, mac.Sum(nil)[:halfBytes]))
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

// SecretOf returns the secret of the API key that has an access key id, if there is one. Whoever sent the id has yet to prove that it knows that.
func SecretOf(view *topology.View, derivationKey []byte, accessKeyID string) (secret string, found bool) {
	id, err := idEncoding.DecodeString(accessKeyID)
	if err != nil || len(id) <= hintBytes {
		return "", false
	}
	if len(id) == halfBytes && derivationKey != nil {
		secret = derive(derivationKey, id)
		return secret, view.APIKeyHashed(Hash(secret)) != nil
	}
	for key := range view.EachAPIKey() {
		if bytes.HasPrefix(key.Hash, id[:hintBytes]) {
			if secret := string(mask(key.Hash, id[hintBytes:])); subtle.ConstantTimeCompare(Hash(secret), key.Hash) == 1 {
				return secret, true
			}
		}
	}
	return "", false
}

// mask is its own inverse.
func mask(hash, text []byte) []byte {
	pad := sha512.Sum512(append([]byte("access key id:"), hash...))
	return pad[:subtle.XORBytes(pad[:], pad[:], text)]
}
