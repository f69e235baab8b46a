package certs

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/quota"
)

// ListFile is the name of a file of revocation lists.
const ListFile = "revoked.crl"

const (
	listBlock       = "X509 CRL"
	recheckInterval = time.Second
)

// trust is whom a node or a client believes: those that the CA has signed, but not revoked.
//
// A certificate is revoked once any list that the CA has signed names it. So lists can arrive in
// any order and from anyone, an old one undoes nothing, and whoever lacks the CA's key revokes nothing.
type trust struct {
	cas   []*x509.Certificate
	roots *x509.CertPool

	learning sync.Mutex
	revoked  atomic.Pointer[revocations]
}

// revocations never change once they are shared.
type revocations struct {
	// lists has only those that no other includes. Each list that is made includes
	// the ones before it, so there are several only if the CA's directory has been copied.
	lists   []*x509.RevocationList
	serials map[string]bool
	// accounts has the same certificates, as requests name them.
	accounts map[quota.Account]bool
}

// RefusedError says that a caller has passed the CA's check, or shown no certificate, but is refused.
type RefusedError struct {
	Certificate *x509.Certificate
	// Why ends the sentence, as in "has been revoked".
	Why string
}

func (e *RefusedError) Error() string { return "the " + Describe(e.Certificate) + " " + e.Why }

func loadTrust(dir string) (*trust, error) {
	cas, err := readCertificates(certFile(dir, authority))
	if err != nil {
		return nil, err
	}
	t := &trust{cas: cas, roots: x509.NewCertPool()}
	for _, ca := range cas {
		t.roots.AddCert(ca)
	}
	t.revoked.Store(&revocations{})
	return t, nil
}

// dialling returns settings that accept only the cluster's nodes as servers.
func (t *trust) dialling() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		RootCAs:    t.roots,
		VerifyConnection: func(conn tls.ConnectionState) error {
			if RoleOf(&conn) != Node {
				return errors.New("the server's certificate is not a node's")
			}
			return t.Check(Shown(&conn))
		},
	}
}

// Check refuses a certificate that has passed a handshake, but no longer counts. A node's that expires
// keeps the connections that it has, so that a missed renewal does not stop a whole cluster in one second.
func (t *trust) Check(cert *x509.Certificate) error {
	switch {
	case cert == nil:
	case t.isRevoked(cert):
		return &RefusedError{cert, "has been revoked"}
	case RoleIn(cert) != Node && time.Now().After(cert.NotAfter):
		return &RefusedError{cert, "has expired"}
	}
	return nil
}

func (t *trust) isRevoked(cert *x509.Certificate) bool {
	serials := t.revoked.Load().serials
	return len(serials) > 0 && serials[Serial(cert)]
}

// Revoked reports whether an account is that of a certificate on a revocation list.
func (t *trust) Revoked(account quota.Account) bool {
	return t.revoked.Load().accounts[account.Certificate()]
}

// CountRevoked never falls.
func (t *trust) CountRevoked() int { return len(t.revoked.Load().serials) }

// Lists returns the revocation lists, in PEM.
func (t *trust) Lists() (text []byte) {
	for _, list := range t.revoked.Load().lists {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: listBlock, Bytes: list.Raw})...)
	}
	return text
}

// Learn takes in revocation lists, and returns the serial numbers that are news.
// It takes nothing unless the CA has signed them all.
func (t *trust) Learn(text []byte) (news []string, err error) {
	t.learning.Lock()
	defer t.learning.Unlock()
	old := t.revoked.Load()
	lists := slices.Clone(old.lists)
	for len(bytes.TrimSpace(text)) > 0 {
		var block *pem.Block
		block, text = pem.Decode(text)
		if block == nil {
			return nil, errors.New("a revocation list is malformed")
		}
		if slices.ContainsFunc(lists, func(l *x509.RevocationList) bool { return bytes.Equal(l.Raw, block.Bytes) }) {
			continue
		}
		list, err := x509.ParseRevocationList(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("a revocation list is malformed: %w", err)
		}
		if !slices.ContainsFunc(t.cas, func(ca *x509.Certificate) bool { return list.CheckSignatureFrom(ca) == nil }) {
			return nil, errors.New("a revocation list is not signed by this cluster's CA")
		}
		lists = append(lists, list)
	}
	if len(lists) == len(old.lists) {
		return nil, nil
	}
	next := union(lists)
	for serial := range next.serials {
		if !old.serials[serial] {
			news = append(news, serial)
		}
	}
	slices.Sort(news)
	t.revoked.Store(next)
	return news, nil
}

// union keeps each list that adds to the longer ones.
func union(lists []*x509.RevocationList) *revocations {
	slices.SortStableFunc(lists, func(a, b *x509.RevocationList) int {
		return len(b.RevokedCertificateEntries) - len(a.RevokedCertificateEntries)
	})
	all := &revocations{serials: map[string]bool{}, accounts: map[quota.Account]bool{}}
	for _, list := range lists {
		before := len(all.serials)
		for _, entry := range list.RevokedCertificateEntries {
			serial := entry.SerialNumber.Text(16)
			all.serials[serial], all.accounts[quota.OfCertificate(serial)] = true, true
		}
		if len(all.serials) > before {
			all.lists = append(all.lists, list)
		}
	}
	return all
}

// learnFile is Learn for a file that need not exist.
func (t *trust) learnFile(path string) (news []string, err error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		news, err = t.Learn(text)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return news, nil
}

// Recheck repeats a handshake's check of the other end's certificate each second, until
// it is stopped or the check fails. Then it calls end. Requests pay nothing for this.
func Recheck(config *tls.Config, conn tls.ConnectionState, end func(error)) (stop func()) {
	if config.VerifyConnection == nil || Shown(&conn) == nil {
		return func() {}
	}
	var (
		stopped atomic.Bool
		check   func()
	)
	check = func() {
		if stopped.Load() {
			return
		}
		if err := config.VerifyConnection(conn); err != nil {
			end(err)
			return
		}
		time.AfterFunc(recheckInterval, check)
	}
	time.AfterFunc(recheckInterval, check)
	return func() { stopped.Store(true) }
}
