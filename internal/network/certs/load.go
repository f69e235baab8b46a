// Package certs makes, loads and revokes a cluster's certificates. The operator keeps them in one directory:
//
//	ca.crt                 for every node and every client
//	ca.key                 for making and revoking certificates; keep it off the nodes
//	derivation.key         a secret that goes into each node.key, for DynamoDB's protocol
//	admin.crt, admin.key   for the operator: every right, even while the catalog is down
//	nodes/HOST/            what one node needs: ca.crt, node.crt and node.key
//	admins/NAME/           what one more operator needs: ca.crt, admin.crt and admin.key
//	issued/                every certificate ever made, by serial number, and the keys of those renewed
//	revoked.crl            the revocation list
//	revoked-keys/          a file for each API key that has been revoked
//
// A certificate names its holder and its holder's role. Only a node's opens the calls between nodes.
// Nothing here destroys a certificate or a key, and nothing needs the catalog.
package certs

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
)

// Role is what a certificate's holder is. It is also the name of the files.
type Role string

// The roles. None is for a caller without a certificate.
const (
	None  Role = ""
	Node  Role = "node"
	Admin Role = "admin"
	// Rescuer may see the status, and give nodes up if that loses nothing.
	Rescuer   Role = "rescuer"
	authority Role = "ca"
)

// Shown returns the certificate that the other end of a connection has proved to hold, or nil.
func Shown(conn *tls.ConnectionState) *x509.Certificate {
	if conn == nil || len(conn.VerifiedChains) == 0 {
		return nil
	}
	return conn.VerifiedChains[0][0]
}

// RoleOf returns the role that the other end of a connection has proved.
func RoleOf(conn *tls.ConnectionState) Role { return RoleIn(Shown(conn)) }

// RoleIn returns the role that a certificate names.
func RoleIn(cert *x509.Certificate) Role {
	if cert == nil {
		return None
	}
	for _, unit := range cert.Subject.OrganizationalUnit {
		if role := Role(unit); role == Node || role == Admin || role == Rescuer {
			return role
		}
	}
	return None
}

// Serial returns a certificate's serial number, as commands and logs show it.
func Serial(cert *x509.Certificate) string { return cert.SerialNumber.Text(16) }

// Describe names a certificate for people.
func Describe(cert *x509.Certificate) string {
	if cert == nil {
		return "missing certificate"
	}
	return fmt.Sprintf("%s certificate %s (%s)", RoleIn(cert), cert.Subject.CommonName, Serial(cert))
}

// LoadClient returns a client's settings, with the admin's certificate if the directory
// has it. If it has a revocation list, or later gets one, they refuse the nodes on that.
func LoadClient(dir string) (*tls.Config, error) {
	t, err := loadTrust(dir)
	if err != nil {
		return nil, err
	}
	if _, err := t.learnFile(filepath.Join(dir, ListFile)); err != nil {
		return nil, err
	}
	config := t.dialling()
	verify, loaded, readAt := config.VerifyConnection, time.Now(), new(atomic.Int64)
	config.VerifyConnection = func(conn tls.ConnectionState) error {
		if now := time.Since(loaded); now-time.Duration(readAt.Load()) >= recheckInterval {
			// A list that cannot be read may be half copied. What is known stays, and it is read again.
			_, _ = t.learnFile(filepath.Join(dir, ListFile))
			readAt.Store(int64(now))
		}
		return verify(conn)
	}
	role := Admin
	if !exists(certFile(dir, Admin)) && exists(certFile(dir, Rescuer)) {
		role = Rescuer
	}
	if own, err := loadPair(dir, role); err == nil {
		config.Certificates = []tls.Certificate{own}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return config, nil
}

func loadPair(dir string, role Role) (tls.Certificate, error) {
	pair, err := tls.LoadX509KeyPair(certFile(dir, role), keyFile(dir, role))
	if err != nil {
		return pair, fmt.Errorf("load the %s certificate from %s: %w", role, dir, err)
	}
	return pair, nil
}

// readCertificates returns the certificates in a file, of which there is at least one.
func readCertificates(path string) (all []*x509.Certificate, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		cert, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		all = append(all, cert)
	}
	if len(all) == 0 {
		return nil, fmt.Errorf("%s holds no certificate", path)
	}
	return all, nil
}

func certFile(dir string, role Role) string { return filepath.Join(dir, string(role)+".crt") }

func keyFile(dir string, role Role) string { return filepath.Join(dir, string(role)+".key") }
