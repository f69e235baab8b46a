// Package certs makes and loads a cluster's certificates. They lie in one folder:
//
//	ca.crt                 for every node and every client
//	ca.key                 only for making more; keep it off the nodes
//	node.crt, node.key     for the nodes, which show it to clients and to each other
//	admin.crt, admin.key   for the operator: every right, even while the catalog is down
//
// A certificate names its holder's role. Only a node's opens the calls between nodes.
package certs

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// Role is what a certificate's holder is. It is also the name of the files.
type Role string

// The roles. None is for a caller without a certificate.
const (
	None      Role = ""
	Node      Role = "node"
	Admin     Role = "admin"
	authority Role = "ca"
)

// RoleOf returns the role that the other end of a connection has proved.
func RoleOf(conn *tls.ConnectionState) Role {
	if conn == nil || len(conn.VerifiedChains) == 0 {
		return None
	}
	for _, unit := range conn.VerifiedChains[0][0].Subject.OrganizationalUnit {
		if role := Role(unit); role == Node || role == Admin {
			return role
		}
	}
	return None
}

// LoadNode returns a node's settings for its ports, and for dialling other nodes.
func LoadNode(dir string) (serving, dialling *tls.Config, err error) {
	if dialling, err = trust(dir); err != nil {
		return nil, nil, err
	}
	own, err := loadPair(dir, Node)
	if err != nil {
		return nil, nil, err
	}
	if _, err := own.Leaf.Verify(x509.VerifyOptions{Roots: dialling.RootCAs}); err != nil {
		return nil, nil, fmt.Errorf("%s: %w; make a new one with `ledgerline certs`", certFile(dir, Node), err)
	}
	dialling.Certificates = []tls.Certificate{own}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: dialling.Certificates,
		ClientCAs:    dialling.RootCAs,
		ClientAuth:   tls.VerifyClientCertIfGiven,
	}, dialling, nil
}

// LoadClient returns a client's settings, with the admin's certificate if the folder has it.
func LoadClient(dir string) (*tls.Config, error) {
	config, err := trust(dir)
	if err != nil {
		return nil, err
	}
	if own, err := loadPair(dir, Admin); err == nil {
		config.Certificates = []tls.Certificate{own}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return config, nil
}

// trust returns settings that accept only the cluster's nodes as servers.
func trust(dir string) (*tls.Config, error) {
	text, err := os.ReadFile(certFile(dir, authority))
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no certificate", certFile(dir, authority))
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		RootCAs:    roots,
		VerifyConnection: func(conn tls.ConnectionState) error {
			if RoleOf(&conn) != Node {
				return errors.New("the server's certificate is not a node's")
			}
			return nil
		},
	}, nil
}

func loadPair(dir string, role Role) (tls.Certificate, error) {
	pair, err := tls.LoadX509KeyPair(certFile(dir, role), keyFile(dir, role))
	if err != nil {
		return pair, fmt.Errorf("load the %s certificate from %s: %w", role, dir, err)
	}
	return pair, nil
}

func certFile(dir string, role Role) string { return filepath.Join(dir, string(role)+".crt") }

func keyFile(dir string, role Role) string { return filepath.Join(dir, string(role)+".key") }
