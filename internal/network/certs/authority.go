package certs

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"
)

const (
	authorityYears = 10
	holderYears    = 2
	// clockSkew lets a machine whose clock is behind accept a new certificate.
	clockSkew = 24 * time.Hour
	// firstAdmin is the operator whose certificate lies beside the CA's.
	firstAdmin = "admin"
)

var validName = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.@-]{0,252}$`)

// Authority is the operator's directory, which has the CA's key.
type Authority struct {
	// New says that OpenOrCreate has just made the CA.
	New bool
	dir string
	ca  tls.Certificate
}

// Open opens a directory that has a CA.
func Open(dir string) (*Authority, error) {
	ca, err := loadPair(dir, authority)
	if err != nil {
		return nil, fmt.Errorf("%w; name the directory that `ledgerline certs` made", err)
	}
	return &Authority{dir: dir, ca: ca}, nil
}

// OpenOrCreate is Open, but gives a directory that has no trace of a CA a new one, and the first admin's certificate.
func OpenOrCreate(dir string) (*Authority, error) {
	if exists(certFile(dir, authority)) || exists(keyFile(dir, authority)) {
		return Open(dir)
	}
	ca := template(authority, "Ledgerline CA", authorityYears)
	ca.IsCA, ca.MaxPathLenZero, ca.KeyUsage = true, true, x509.KeyUsageCertSign|x509.KeyUsageCRLSign
	made, err := sign(ca, nil)
	if err != nil {
		return nil, err
	}
	if err := made.write(dir, authority, create); err != nil {
		return nil, err
	}
	a, err := Open(dir)
	if err != nil {
		return nil, err
	}
	a.New = true
	_, err = a.Add(Admin, firstAdmin)
	return a, err
}

// Dir returns where a holder's files are, by the first of its names.
func (a *Authority) Dir(role Role, name string) string {
	if role == Admin && name == firstAdmin {
		return a.dir
	}
	return filepath.Join(a.dir, string(role)+"s", name)
}

// Add makes the certificate of an admin, or of a node with all the names that it is reached at.
// If the holder has one for these names already, that is kept, and made is false.
func (a *Authority) Add(role Role, names ...string) (made bool, err error) {
	wanted, err := holderTemplate(role, names)
	if err != nil {
		return false, err
	}
	dir := a.Dir(role, names[0])
	if exists(certFile(dir, role)) {
		had, err := loadPair(dir, role)
		if err == nil && !slices.Equal(Names(had.Leaf), Names(wanted)) {
			err = fmt.Errorf("%s has a certificate for %s; to change its names, use `ledgerline certs renew %s`",
				names[0], strings.Join(Names(had.Leaf), ","), strings.Join(names, ","))
		}
		return false, err
	}
	if err := a.issue(wanted, create); err != nil {
		return false, err
	}
	if dir != a.dir {
		if err := replace(certFile(dir, authority), encodeCertificate(a.ca.Leaf.Raw), 0o644); err != nil {
			return false, err
		}
	}
	if role == Node && isLoopback(names[0]) && !exists(certFile(a.dir, Node)) {
		// Nodes at a loopback address run on this very machine, so they may use this very directory.
		own := filepath.Join("nodes", names[0])
		return true, errors.Join(os.Symlink(keyFile(own, Node), keyFile(a.dir, Node)), os.Symlink(certFile(own, Node), certFile(a.dir, Node)))
	}
	return true, nil
}

// Renew gives a node or an admin a new certificate and key, and returns the old certificate, which stays
// valid and is kept with its key in issued/. Given one name, a node keeps all the names that it had.
func (a *Authority) Renew(names ...string) (old *x509.Certificate, err error) {
	role := Admin
	for _, other := range []Role{Rescuer, Node} {
		if exists(certFile(a.Dir(other, names[0]), other)) && (other == Node || !exists(certFile(a.Dir(Admin, names[0]), Admin))) {
			role = other
		}
	}
	dir := a.Dir(role, names[0])
	had, err := readCertificates(certFile(dir, role))
	if err != nil {
		return nil, fmt.Errorf("%s has no certificate to renew; `ledgerline certs list` shows who has one", names[0])
	}
	old = had[0]
	if len(names) == 1 {
		names = Names(old)
	}
	wanted, err := holderTemplate(role, names)
	if err != nil {
		return nil, err
	}
	// A key that is there already was kept by a renewal that crashed, and is the right one.
	if kept := a.issuedFile(Serial(old), ".key"); !exists(kept) && exists(keyFile(dir, role)) {
		if err := os.Link(keyFile(dir, role), kept); err != nil {
			return nil, err
		}
	}
	return old, a.issue(wanted, replace)
}

// issue records a certificate before its holder gets it, so that each one in use can be revoked.
func (a *Authority) issue(wanted *x509.Certificate, write writer) error {
	made, err := sign(wanted, &a.ca)
	if err != nil {
		return err
	}
	if RoleIn(wanted) == Node {
		derivation, err := a.derivationPEM()
		if err != nil {
			return err
		}
		made.key = append(made.key, derivation...)
	}
	if err := create(a.issuedFile(Serial(wanted), ".crt"), made.cert, 0o644); err != nil {
		return err
	}
	return made.write(a.Dir(RoleIn(wanted), wanted.Subject.CommonName), RoleIn(wanted), write)
}

func (a *Authority) issuedFile(serial, extension string) string {
	return filepath.Join(a.dir, "issued", serial+extension)
}

// Issued is a certificate that an Authority has made.
type Issued struct {
	*x509.Certificate
	Renewed, Revoked bool
}

// List returns all that the directory has made, by role, name and age.
func (a *Authority) List() (all []Issued, err error) {
	t, err := a.loadTrust()
	if err != nil {
		return nil, err
	}
	files, err := os.ReadDir(filepath.Join(a.dir, "issued"))
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		if serial, ok := strings.CutSuffix(file.Name(), ".crt"); ok {
			found, err := readCertificates(a.issuedFile(serial, ".crt"))
			if err != nil {
				return nil, err
			}
			all = append(all, Issued{found[0], exists(a.issuedFile(serial, ".key")), t.isRevoked(found[0])})
		}
	}
	slices.SortFunc(all, func(x, y Issued) int {
		return cmp.Or(cmp.Compare(RoleIn(x.Certificate), RoleIn(y.Certificate)),
			cmp.Compare(x.Subject.CommonName, y.Subject.CommonName), x.NotAfter.Compare(y.NotAfter))
	})
	return all, nil
}

// Revoke adds certificates to the directory's revocation list, and returns that for the nodes.
// It refuses the directory's own admin certificate, without which the nodes could not be told.
func (a *Authority) Revoke(serials ...string) (lists []byte, err error) {
	// Commands that run side by side would otherwise each replace the others' additions.
	lock := flock.New(certFile(a.dir, authority))
	_ = lock.Lock() // A file system without locks must not keep a stolen certificate alive.
	defer lock.Close()
	t, err := a.loadTrust()
	if err != nil {
		return nil, err
	}
	var entries []x509.RevocationListEntry
	for _, list := range t.revoked.Load().lists {
		entries = append(entries, list.RevokedCertificateEntries...)
	}
	own, _ := readCertificates(certFile(a.dir, Admin)) // The operator may use an API key instead.
	for _, serial := range serials {
		found, err := readCertificates(a.issuedFile(filepath.Base(serial), ".crt"))
		switch {
		case err != nil:
			return nil, fmt.Errorf("no certificate has the serial number %s; `ledgerline certs list` shows them", serial)
		case slices.ContainsFunc(own, found[0].Equal):
			return nil, fmt.Errorf("%s is the certificate that you are using; run `ledgerline certs renew %s` first", serial, firstAdmin)
		case !t.isRevoked(found[0]):
			entries = append(entries, x509.RevocationListEntry{SerialNumber: found[0].SerialNumber, RevocationTime: time.Now()})
		}
	}
	// The list never goes stale: a node that cannot get a newer one must go on serving.
	list, err := x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
		Number: big.NewInt(int64(len(entries))), ThisUpdate: time.Now(), NextUpdate: a.ca.Leaf.NotAfter, RevokedCertificateEntries: entries,
	}, a.ca.Leaf, a.ca.PrivateKey.(crypto.Signer))
	if err != nil {
		return nil, err
	}
	if _, err := t.Learn(pem.EncodeToMemory(&pem.Block{Type: listBlock, Bytes: list})); err != nil {
		return nil, err
	}
	return t.Lists(), replace(filepath.Join(a.dir, ListFile), t.Lists(), 0o644)
}

func (a *Authority) loadTrust() (*trust, error) {
	t, err := loadTrust(a.dir)
	if err != nil {
		return nil, err
	}
	_, err = t.learnFile(filepath.Join(a.dir, ListFile))
	return t, err
}

// Names returns the name of a certificate's holder, and then its other host names and addresses.
func Names(cert *x509.Certificate) []string {
	others := slices.Clone(cert.DNSNames)
	for _, ip := range cert.IPAddresses {
		others = append(others, ip.String())
	}
	slices.Sort(others)
	first := cert.Subject.CommonName
	return append([]string{first}, slices.DeleteFunc(others, func(name string) bool { return name == first })...)
}

func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

func holderTemplate(role Role, names []string) (*x509.Certificate, error) {
	if role != Node && len(names) > 1 {
		return nil, errors.New("an admin or a rescuer has one name")
	}
	cert := template(role, names[0], holderYears)
	cert.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	if role == Node {
		cert.ExtKeyUsage = append(cert.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, name := range names {
		switch ip := net.ParseIP(name); {
		case ip == nil && !validName.MatchString(name):
			return nil, fmt.Errorf("%q is no name for a certificate; name each node by its own host or address, without a port or a wildcard", name)
		case role != Node:
		case ip != nil:
			cert.IPAddresses = append(cert.IPAddresses, ip)
		default:
			cert.DNSNames = append(cert.DNSNames, name)
		}
	}
	return cert, nil
}

func template(role Role, name string, years int) *x509.Certificate {
	// Serial numbers are typed by people, so they have 16 digits and not the usual 40.
	serial := make([]byte, 8)
	_, _ = rand.Read(serial) // It never fails.
	serial[0] |= 0x10
	return &x509.Certificate{
		SerialNumber:          new(big.Int).SetBytes(serial),
		Subject:               pkix.Name{CommonName: name, OrganizationalUnit: []string{string(role)}},
		NotBefore:             time.Now().Add(-clockSkew),
		NotAfter:              time.Now().AddDate(years, 0, 0),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		BasicConstraintsValid: true,
	}
}

// signed is a certificate and its key, in PEM.
type signed struct{ cert, key []byte }

// A writer is create or replace.
type writer func(path string, data []byte, mode os.FileMode) error

// sign draws a key for a certificate, and has the CA sign it, or if that is nil the key itself.
func sign(cert *x509.Certificate, ca *tls.Certificate) (signed, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return signed{}, err
	}
	if ca == nil {
		ca = &tls.Certificate{Leaf: cert, PrivateKey: key}
	}
	certDER, err := x509.CreateCertificate(rand.Reader, cert, ca.Leaf, key.Public(), ca.PrivateKey)
	if err != nil {
		return signed{}, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	return signed{encodeCertificate(certDER), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})}, err
}

func (s signed) write(dir string, role Role, write writer) error {
	if err := write(keyFile(dir, role), s.key, 0o600); err != nil {
		return err
	}
	return write(certFile(dir, role), s.cert, 0o644)
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}
