package store

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/xml"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

// stallTimeout is how long a connection to a bucket may carry nothing. The S3 client times only a reply's headers.
var stallTimeout = time.Minute

func newTransport(secure bool, roots *x509.CertPool) (http.RoundTripper, error) {
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	if secure && roots != nil {
		transport.TLSClientConfig.RootCAs = roots
	}
	dial, timeout := transport.DialContext, stallTimeout
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return timedConn{conn, timeout}, nil
	}
	return strictTransport{transport}, nil
}

// timedConn fails once it has neither sent nor received for some time.
type timedConn struct {
	net.Conn
	timeout time.Duration
}

func (c timedConn) Read(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout)) // If that fails, so does the read.
	return c.Conn.Read(p)
}

func (c timedConn) Write(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout))
	return c.Conn.Write(p)
}

// strictTransport believes a 404 only if it has S3's error in it. The S3 client would take a proxy's for a missing
// file, but asks again after a bad gateway.
type strictTransport struct{ http.RoundTripper }

func (t strictTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	const maxErrorBytes = 64 << 10
	reply, err := t.RoundTripper.RoundTrip(req)
	if err != nil || reply.StatusCode != http.StatusNotFound {
		return reply, err
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(io.LimitReader(reply.Body, maxErrorBytes))
	if err != nil {
		return nil, err
	}
	var fault struct{ Code string }
	if xml.Unmarshal(body, &fault) != nil || fault.Code == "" {
		reply.StatusCode = http.StatusBadGateway
	}
	reply.Body = io.NopCloser(bytes.NewReader(body))
	return reply, nil
}
