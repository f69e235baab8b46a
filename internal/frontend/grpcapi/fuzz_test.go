package grpcapi

import (
	"bytes"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"github.com/ledgerline/ledgerline/internal/network/ingress"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
)

// recording is a listener and its only connection, whose caller sends some bytes and ignores the answers.
type recording struct {
	net.Conn
	sent io.Reader
}

func (r recording) Accept() (net.Conn, error)      { return r, nil }
func (r recording) Read(into []byte) (int, error)  { return r.sent.Read(into) }
func (recording) Write(out []byte) (int, error)    { return len(out), nil }
func (recording) Addr() net.Addr                   { return &net.TCPAddr{} }
func (recording) RemoteAddr() net.Addr             { return &net.TCPAddr{} }
func (recording) SetWriteDeadline(time.Time) error { return nil }
func (recording) Close() error                     { return nil }

// FuzzFrames holds that a meter passes bytes on unchanged in both directions, until it ends the connection.
func FuzzFrames(f *testing.F) {
	var call bytes.Buffer
	w := http2.NewFramer(&call, nil)
	_ = w.WriteSettings()
	_ = w.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte("\x83\x40\x01a"), PadLength: 2})
	_ = w.WriteContinuation(1, true, []byte("\x01b"))
	_ = w.WriteData(1, true, []byte("data"))
	_ = w.WriteRSTStream(1, http2.ErrCodeCancel)
	f.Add(call.Bytes())
	f.Fuzz(func(t *testing.T, frames []byte) {
		synctest.Test(t, func(t *testing.T) { // A meter makes a stranger's further calls wait.
			sent := append([]byte(http2.ClientPreface), frames...)
			registry := ingress.NewRegistry(ingress.Limits{Admitted: 10, Strangers: 10})
			conn, err := registry.Listen(recording{sent: bytes.NewReader(sent)}).Accept()
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			m := Meter(conn, quota.NewPool(1<<20))
			if passed, _ := io.ReadAll(m); !bytes.HasPrefix(sent, passed) {
				t.Fatalf("gRPC gets %x", passed)
			}
			for _, half := range [][]byte{frames[:len(frames)/2], frames[len(frames)/2:]} {
				if n, err := m.Write(half); err == nil && n != len(half) {
					t.Fatalf("%d of %d bytes are written", n, len(half))
				}
			}
			time.Sleep(time.Second) // Streams that were reset linger.
		})
	})
}
