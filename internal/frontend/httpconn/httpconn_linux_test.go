package httpconn

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/network/ingress"
)

// fixture is a server whose handler describes each request. One for /wait first waits to be released or cancelled.
type fixture struct {
	*testing.T
	*Server
	address string
	secure  bool
	// own counts the requests that this package has read.
	own                        atomic.Int64
	waiting, cancelled, closed chan struct{}
	release                    chan struct{}
}

func start(t *testing.T, secure, takeOver bool) *fixture {
	f := &fixture{T: t, secure: secure, release: make(chan struct{})}
	f.waiting, f.cancelled, f.closed = make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 100)
	f.Server = New(&http.Server{
		Handler: http.HandlerFunc(f.describe), IdleTimeout: time.Minute, WriteTimeout: time.Minute, ErrorLog: log.New(io.Discard, "", 0),
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				f.closed <- struct{}{}
			}
		},
	}, func(*http.Request) bool { return takeOver })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	f.address = listener.Addr().String()
	listener = ingress.NewRegistry(ingress.Limits{Admitted: 100, Strangers: 100}).Listen(listener)
	if secure {
		lender := httptest.NewTLSServer(nil)
		lender.Close()
		listener = tls.NewListener(listener, lender.TLS)
	}
	served := make(chan struct{})
	go func() { defer close(served); _ = f.Serve(listener) }()
	t.Cleanup(func() { _ = f.Close(); <-served })
	return f
}

func (f *fixture) describe(w http.ResponseWriter, r *http.Request) {
	if _, own := w.(*response); own {
		f.own.Add(1)
	}
	var body []byte
	var err error
	if r.URL.Path != "/unread" {
		body, err = io.ReadAll(r.Body)
	}
	switch r.URL.Path {
	case "/panic":
		panic(http.ErrAbortHandler)
	case "/large":
		body = []byte(strings.Repeat("x", 2*maxJoinedBytes))
	case "/last":
		w.Header().Set("Connection", "close")
	case "/wait":
		f.waiting <- struct{}{}
		select {
		case <-f.release:
		case <-r.Context().Done():
			f.cancelled <- struct{}{}
		}
	}
	_, local := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	text := fmt.Sprint(r.Method, r.Host, r.URL, r.Header, r.TLS != nil, r.RemoteAddr != "", local, string(body), err)
	w.Header().Set("Content-Type", "text/plain")
	w.Header().Set("Content-Length", strconv.Itoa(len(text)))
	w.WriteHeader(http.StatusConflict)
	_, _ = io.WriteString(w, text)
}

type caller struct {
	net.Conn
	replies *bufio.Reader
}

func (f *fixture) dial() caller {
	conn, err := net.Dial("tcp", f.address)
	if err != nil {
		f.Fatal(err)
	}
	if f.secure {
		conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
	}
	f.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(30 * time.Second))
	return caller{conn, bufio.NewReader(conn)}
}

func (c caller) send(text string) { _, _ = io.WriteString(c, text) }

// reply returns nothing once the connection has ended.
func (c caller) reply() string {
	r, err := http.ReadResponse(c.replies, nil)
	if err != nil {
		return ""
	}
	defer r.Body.Close()
	body, err := io.ReadAll(r.Body)
	dated := r.Header.Get("Date") != ""
	r.Header.Del("Date")
	return fmt.Sprint(r.Proto, r.Status, r.Close, dated, r.Header, string(body), err)
}

func post(path, headers, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: h\r\n%sContent-Length: %d\r\n\r\n%s", path, headers, len(body), body)
}

var plain = post("/", "", "{}")

func (f *fixture) await(what string, signal chan struct{}) {
	f.Helper()
	select {
	case <-signal:
	case <-time.After(30 * time.Second):
		f.Fatalf("gave up waiting until %s", what)
	}
}

func TestACallerCanTellNoDifference(t *testing.T) {
	// A request comes with a short pause at each | and a long one at each #.
	for name, request := range map[string]string{
		"usual":               post("/a?b=c", "X-A: 1\r\nX-A: 2\r\n", "body"),
		"empty":               post("/", "", ""),
		"the same head again": post("/", "", "aa") + post("/", "", "bb") + post("/", "", "c|c") + post("/", "", "dd"),
		"body left unread":    post("/unread", "", plain),
		"large reply":         post("/large", "", ""),
		"last reply":          post("/last", "", ""),
		"panic":               post("/panic", "", ""),
		"in pieces":           "POST / HT|TP/1.1\r\nHost: h\r\nContent-Length: 2\r\n\r|\n{|}",
		"slow":                "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 2\r\n\r\n{#}",
		"slow first line":     "POST / HT#TP/1.1\r\nHost: h\r\nContent-Length: 2\r\n\r\n{}",
		"slow headers":        "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 2\r\n\r#\n{}",
		"long body":           post("/", "", strings.Repeat("b", 3*maxBytes)),
		"long headers":        post("/", "X: "+strings.Repeat("h", maxBytes)+"\r\n", "{}"),
		"long together":       post("/", "X: "+strings.Repeat("h", maxBytes/2)+"\r\n", strings.Repeat("b", maxBodyBytes)),
		"chunked":             "POST / HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n",
		"chunked with length": "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 3\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n",
		"two lengths":         post("/", "Content-Length: 1\r\n", "{}"),
		"two hosts":           post("/", "Host: other\r\n", "{}"),
		"no host":             "POST / HTTP/1.1\r\nContent-Length: 0\r\n\r\n",
		"host in the path":    "POST http://h/ HTTP/1.1\r\nContent-Length: 0\r\n\r\n",
		"bad host":            "POST / HTTP/1.1\r\nHost: a b\r\n\r\n",
		"space in a name":     post("/", "Transfer-Encoding : chunked\r\n", "{}"),
		"bare line feeds":     "POST / HTTP/1.1\nHost: h\nContent-Length: 2\n\n{}",
		"blank line first":    "\r\n" + plain,
		"unknown expectation": post("/", "Expect: more\r\n", "{}"),
		"asks to close":       post("/", "Connection: close\r\n", "{}"),
		"HTTP/1.0":            "POST / HTTP/1.0\r\nHost: h\r\n\r\n",
		"GET":                 "GET / HTTP/1.1\r\nHost: h\r\n\r\n",
		"garbage":             "garbage\r\n\r\n",
	} {
		for _, secure := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", secure), func(t *testing.T) {
				t.Parallel()
				converse := func(f *fixture) (replies []string) {
					c := f.dial()
					for range 2 {
						c.send(plain)
						replies = append(replies, c.reply())
					}
					for text := request + plain + plain + post("/last", "", ""); text != ""; {
						end := strings.IndexAny(text+"|", "|#")
						c.send(text[:end])
						text = text[end:]
						if text != "" {
							time.Sleep(map[byte]time.Duration{'|': time.Millisecond, '#': 2 * patience}[text[0]])
							text = text[1:]
						}
					}
					for reply := c.reply(); reply != ""; reply = c.reply() {
						replies = append(replies, reply)
					}
					f.await("the connection is said to be closed", f.closed)
					return replies
				}
				ours := start(t, secure, true)
				if got, want := converse(ours), converse(start(t, secure, false)); !slices.Equal(got, want) {
					t.Errorf("the replies were\n%.300q\nand those of net/http\n%.300q", got, want)
				}
				if ours.own.Load() == 0 {
					t.Error("the connection was not taken over")
				}
			})
		}
	}
}

// busy returns a connection that has been taken over, and has a call under way.
func (f *fixture) busy() caller {
	c := f.dial()
	c.send(plain)
	c.reply()
	before := f.own.Load()
	c.send(post("/wait", "", ""))
	f.await("the call has begun", f.waiting)
	if f.own.Load() == before {
		f.Fatal("the connection was not taken over")
	}
	return c
}

func TestACallIsCancelledWithItsConnection(t *testing.T) {
	for _, secure := range []bool{false, true} {
		f := start(t, secure, true)
		_ = f.busy().Close()
		f.await("a hang-up cancels the call", f.cancelled)
		f.busy()
		_ = f.Close()
		f.await("closing cancels the call", f.cancelled)
	}
}

func TestShutdownClosesIdleConnectionsAndWaitsForCalls(t *testing.T) {
	f := start(t, false, true)
	idle := f.dial()
	idle.send(plain)
	idle.reply()
	busy := f.busy()
	stopped := make(chan struct{})
	go func() { defer close(stopped); _ = f.Shutdown(context.Background()) }()
	f.await("the idle connection is closed", f.closed)
	select {
	case <-stopped:
		t.Fatal("it did not wait for the call")
	case <-time.After(50 * time.Millisecond):
	}
	close(f.release)
	if reply := busy.reply(); !strings.Contains(reply, "409 Conflicttrue") {
		t.Errorf("the reply is %q, and should say that it is the last", reply)
	}
	f.await("it has stopped", stopped)
}
