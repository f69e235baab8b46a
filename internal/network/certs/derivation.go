package certs

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// All nodes of a cluster share a derivation key, by which they work out an API key's secret from its seed (package auth).
// It is a second block in node.key. So it travels with each certificate, and is in no data directory.

const (
	derivationBlock = "LEDGERLINE DERIVATION SECRET"
	// DerivationFile has that block in the operator's directory, so that it can be carried over to a new CA.
	DerivationFile = "derivation.key"
)

// derivationPEM returns what follows a node's private key in its file.
// It first comes from the CA's key, so that all copies of a directory of version 0.1.0 arrive at the same.
func (a *Authority) derivationPEM() ([]byte, error) {
	path := filepath.Join(a.dir, DerivationFile)
	if text, err := os.ReadFile(path); !errors.Is(err, fs.ErrNotExist) {
		if block, _ := pem.Decode(text); err == nil && (block == nil || block.Type != derivationBlock) {
			err = fmt.Errorf("%s is damaged; the second block of any node.key has its text", path)
		}
		return text, err
	}
	secret, err := x509.MarshalPKCS8PrivateKey(a.ca.PrivateKey)
	if err != nil {
		return nil, err
	}
	key, err := hkdf.Key(sha256.New, secret, nil, derivationBlock, sha256.Size)
	if err != nil {
		return nil, err
	}
	text := pem.EncodeToMemory(&pem.Block{Type: derivationBlock, Bytes: key})
	return text, replace(path, text, 0o600)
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
