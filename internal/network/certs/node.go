package certs

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Credentials are a running node's own certificate, and whom it believes. The
// certificate and the revocations change while it runs, and the CA does not.
type Credentials struct {
	*trust
	dir, host string
	own       atomic.Pointer[tls.Certificate]
	// derivationKey points to nil if the key file has none.
	derivationKey atomic.Pointer[[]byte]
	saving        sync.Mutex
}

// LoadNode loads the credentials of a node that others reach at a host. It refuses
// a certificate that they would refuse.
func LoadNode(dir, host string) (*Credentials, error) {
	t, err := loadTrust(dir)
	if err != nil {
		return nil, err
	}
	c := &Credentials{trust: t, dir: dir, host: host}
	if _, err := c.ReloadLists(); err != nil {
		return nil, err
	}
	if _, err := c.ReloadOwn(); err != nil {
		return nil, err
	}
	return c, nil
}

// ReloadOwn takes up the certificate in the directory, and reports whether it is a new one.
// If it is unfit, as while its two files are being replaced, the one in use stays.
func (c *Credentials) ReloadOwn() (changed bool, err error) {
	pair, err := loadPair(c.dir, Node)
	if errors.Is(err, fs.ErrNotExist) {
		return false, fmt.Errorf("%w; this node needs the directory nodes/%s that `ledgerline certs %[2]s` makes", err, c.host)
	} else if err != nil {
		return false, err
	}
	if old := c.own.Load(); old != nil && old.Leaf.Equal(pair.Leaf) {
		return false, nil
	}
	if err := c.Fit(pair.Leaf); err != nil {
		return false, err
	}
	derivationKey, err := readDerivationKey(c.dir)
	if err != nil {
		return false, err
	}
	c.derivationKey.Store(&derivationKey)
	c.own.Store(&pair)
	return true, nil
}

// Fit says why others would refuse a certificate from this node, or returns nil.
func (c *Credentials) Fit(cert *x509.Certificate) error {
	path := certFile(c.dir, Node)
	if RoleIn(cert) != Node {
		return fmt.Errorf("%s is not a node's certificate; make one with `ledgerline certs %s`", path, c.host)
	}
	if cert.VerifyHostname(c.host) != nil {
		return fmt.Errorf("%s is for %s, but others reach this node at %s; give it its own, which `ledgerline certs %[3]s` makes, or correct --advertise",
			path, strings.Join(Names(cert), ", "), c.host)
	}
	_, err := cert.Verify(x509.VerifyOptions{Roots: c.roots})
	if err == nil {
		err = c.Check(cert)
	}
	if err != nil {
		return fmt.Errorf("%s: %w; make a new one with `ledgerline certs renew %s`", path, err, cert.Subject.CommonName)
	}
	return nil
}

// ReloadLists takes in the directory's revocation list, if it has one, and returns the serial numbers that are news.
func (c *Credentials) ReloadLists() (news []string, err error) {
	return c.learnFile(filepath.Join(c.dir, ListFile))
}

// Restore takes in what Save has kept in a directory.
func (c *Credentials) Restore(dir string) error {
	_, err := c.learnFile(filepath.Join(dir, ListFile))
	return err
}

// Save keeps the revocation lists in a directory, unless it has them. That is the
// node's data directory, since it need not be able to write to that of its certificate.
func (c *Credentials) Save(dir string) error {
	c.saving.Lock()
	defer c.saving.Unlock()
	path, lists := filepath.Join(dir, ListFile), c.Lists()
	if saved, _ := os.ReadFile(path); bytes.Equal(saved, lists) {
		return nil
	}
	return replace(path, lists, 0o600)
}

// Own returns the certificate that the node shows now.
func (c *Credentials) Own() *x509.Certificate { return c.own.Load().Leaf }

// Expiries returns when the node's certificate ends, and when the one that signed it does, by role.
func (c *Credentials) Expiries() map[Role]time.Time {
	own := c.Own()
	ends := map[Role]time.Time{Node: own.NotAfter}
	for _, ca := range c.cas {
		if bytes.Equal(ca.SubjectKeyId, own.AuthorityKeyId) {
			ends[authority] = ca.NotAfter
		}
	}
	return ends
}

// Serving returns the settings for the node's ports.
func (c *Credentials) Serving() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.own.Load(), nil },
		ClientCAs:      c.roots,
		ClientAuth:     tls.VerifyClientCertIfGiven,
		// Unlike VerifyPeerCertificate, this also runs when a session is resumed.
		VerifyConnection: func(conn tls.ConnectionState) error { return c.Check(Shown(&conn)) },
	}
}

// Dialling returns the settings for calls to other nodes.
func (c *Credentials) Dialling() *tls.Config {
	config := c.dialling()
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.own.Load(), nil }
	return config
}
