package client

import (
	"context"
	"crypto/tls"

	"github.com/ledgerline/ledgerline/internal/network/certs"
)

// LoadTLS returns a Config.TLS from a directory with the ca.crt that `ledgerline
// certs` made. If admin.crt and admin.key are there too, the client may do
// everything. Otherwise it needs a Config.APIKey.
func LoadTLS(dir string) (*tls.Config, error) { return certs.LoadClient(dir) }

// bearer sends an API key with each call.
type bearer string

func (b bearer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + string(b)}, nil
}

func (bearer) RequireTransportSecurity() bool { return true }
