package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"io/fs"
	"net"
	"os"
	"time"
)

const (
	authorityYears = 10
	holderYears    = 2
	// clockSkew lets a machine whose clock is behind accept a new certificate.
	clockSkew = 24 * time.Hour
)

// Make writes a new certificate for the admin, and one for nodes on the given
// hosts. It makes a CA only if the folder has none, so what it made earlier
// stays valid, and hosts can be added one at a time.
func Make(dir string, hosts []string) error {
	if len(hosts) == 0 {
		return errors.New("name the hosts that the nodes are reached at")
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if _, err := os.Stat(certFile(dir, authority)); errors.Is(err, fs.ErrNotExist) {
		ca := template(authority, authorityYears)
		ca.IsCA, ca.MaxPathLenZero, ca.KeyUsage = true, true, x509.KeyUsageCertSign
		if err := issue(dir, authority, ca, nil); err != nil {
			return err
		}
	}
	ca, err := loadPair(dir, authority)
	if err != nil {
		return err
	}
	node := template(Node, holderYears, x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth)
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			node.IPAddresses = append(node.IPAddresses, ip)
		} else {
			node.DNSNames = append(node.DNSNames, host)
		}
	}
	admin := template(Admin, holderYears, x509.ExtKeyUsageClientAuth)
	return errors.Join(issue(dir, Node, node, &ca), issue(dir, Admin, admin, &ca))
}

func template(role Role, years int, uses ...x509.ExtKeyUsage) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Ledgerline " + string(role), OrganizationalUnit: []string{string(role)}},
		NotBefore:             time.Now().Add(-clockSkew),
		NotAfter:              time.Now().AddDate(years, 0, 0),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           uses,
		BasicConstraintsValid: true,
	}
}

// issue writes a new key and its certificate, signed by the CA, or if that is nil by itself.
func issue(dir string, role Role, cert *x509.Certificate, ca *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if ca == nil {
		ca = &tls.Certificate{Leaf: cert, PrivateKey: key}
	}
	certDER, err := x509.CreateCertificate(rand.Reader, cert, ca.Leaf, key.Public(), ca.PrivateKey)
	if err != nil {
		return err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := os.WriteFile(keyFile(dir, role), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600); err != nil {
		return err
	}
	return os.WriteFile(certFile(dir, role), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER}), 0o644)
}
