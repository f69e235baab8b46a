package auth

import (
	"bytes"
	"crypto/sha512"
	"crypto/subtle"
	"encoding/base32"
	"slices"

	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// An AWS SDK never sends its secret, but signs with it, so whoever checks the signature must know the secret too. The catalog
// has only its hash. So an access key id carries the secret, masked by a key that is derived from that hash. A node can then work
// the secret out, while an id in a log tells nothing by itself, and neither does a copy of the catalog. journal/features/dynamodb.md has the alternatives.

// hintBytes of the hash begin an id, and say which key it is.
const hintBytes = 4

var idEncoding = base32.StdEncoding.WithPadding(base32.NoPadding)

// AccessKeyID returns the id that goes with an API key's secret, when that is given to an AWS SDK as its secret access key.
func AccessKeyID(secret string) string {
	hash := Hash(secret)
	return idEncoding.EncodeToString(slices.Concat(hash[:hintBytes], mask(hash, []byte(secret))))
}

// SecretOf returns the secret of the API key that has an access key id, if there is one. Whoever sent the id has yet to prove that it knows that.
func SecretOf(view *topology.View, accessKeyID string) (secret string, found bool) {
	id, err := idEncoding.DecodeString(accessKeyID)
	if err != nil || len(id) <= hintBytes {
		return "", false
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
