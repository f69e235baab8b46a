package certs

import (
	"crypto/tls"
	"crypto/x509"
	"time"
)

// A node that is cut off, or whose disk may be old, cannot know which certificates have been revoked. Yet an operator
// must be able to rescue it. So a rescue takes a certificate that lasts only minutes, and is never stored. That needs
// no revocation, and only the holder of the CA's key can make one.

// RescueLifetime is how long a certificate for a rescue lasts.
const RescueLifetime = 10 * time.Minute

// LoadRescue is LoadClient, but with a new certificate for a rescue. The directory must have the CA's key.
func LoadRescue(dir string) (*tls.Config, error) {
	ca, err := Open(dir)
	if err != nil {
		return nil, err
	}
	config, err := LoadClient(dir)
	if err != nil {
		return nil, err
	}
	name := firstAdmin
	if len(config.Certificates) > 0 {
		name = config.Certificates[0].Leaf.Subject.CommonName // The audit log shows it.
	}
	wanted, err := holderTemplate(Admin, []string{name})
	if err != nil {
		return nil, err
	}
	wanted.NotAfter = wanted.NotBefore.Add(clockSkew + RescueLifetime)
	made, err := sign(wanted, &ca.ca)
	if err != nil {
		return nil, err
	}
	pair, err := tls.X509KeyPair(made.cert, made.key)
	config.Certificates = []tls.Certificate{pair}
	return config, err
}

// IsRescue reports whether a certificate was made for a rescue. An ordinary one that is about to expire was not.
func IsRescue(cert *x509.Certificate) bool {
	return RoleIn(cert) == Admin && cert.NotAfter.Sub(cert.NotBefore) <= clockSkew+RescueLifetime
}
