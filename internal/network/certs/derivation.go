package certs

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"os"
)

// All nodes of a cluster share a derivation key, by which they work out an API key's secret from its access key id (package auth).
// It comes from the CA's key, and is a second block in node.key. So it travels with each certificate, and is in no data directory.

const derivationBlock = "LEDGERLINE DERIVATION SECRET"

// derivationPEM returns what follows a node's private key in its file.
func (a *Authority) derivationPEM() ([]byte, error) {
	secret, err := x509.MarshalPKCS8PrivateKey(a.ca.PrivateKey)
	if err != nil {
		return nil, err
	}
	key, err := hkdf.Key(sha256.New, secret, nil, derivationBlock, sha256.Size)
	return pem.EncodeToMemory(&pem.Block{Type: derivationBlock, Bytes: key}), err
}

// readDerivationKey returns nil for a file that version 0.1.0 or an earlier one has written.
func readDerivationKey(dir string) ([]byte, error) {
	text, err := os.ReadFile(keyFile(dir, Node))
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == derivationBlock {
			return block.Bytes, nil
		}
	}
	return nil, err
}

// DerivationKey returns nil if the node has none.
func (c *Credentials) DerivationKey() []byte {
	if c == nil {
		return nil
	}
	return *c.derivationKey.Load()
}
