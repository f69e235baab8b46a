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

// LoadRescueTLS is LoadTLS with a new certificate that lasts ten minutes, for which the directory must have ca.key.
// [Client.GiveUp] needs that while the catalog is down, and so does [Client.Status] at a node that has just rebooted
// or was long absent, and reaches no other.
func LoadRescueTLS(dir string) (*tls.Config, error) { return certs.LoadRescue(dir) }

// bearer sends an API key with each call.
type bearer string

func (b bearer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + string(b)}, nil
}

func (bearer) RequireTransportSecurity() bool { return true }
