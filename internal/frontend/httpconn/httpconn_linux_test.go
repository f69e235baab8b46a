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
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/network/ingress"
	"github.com/ledgerline/ledgerline/internal/network/poller"
	"github.com/ledgerline/ledgerline/internal/sys/task"
)

// fixture is a server whose handler describes each request. One for /wait first waits to be released or cancelled.
type fixture struct {
	*testing.T
	*Server
	address string
	secure  bool
	// own counts the requests that this package has read, and onLoop those of them that began on a loop.
	own, onLoop, moves         atomic.Int64
	hugeEnded                  atomic.Bool
	waiting, cancelled, closed chan struct{}
	release                    chan struct{}
}

// way says who serves a connection's later requests.
type way string

const byNetHTTP, byGoroutine, byLoop way = "net/http", "goroutine", "loop"

// eachWay runs a test for both of this package's ways, with and without TLS.
func eachWay(t *testing.T, test func(f *fixture)) {
	for _, served := range []way{byGoroutine, byLoop} {
		for _, secure := range []bool{false, true} {
			t.Run(fmt.Sprint(served, " ", secure), func(t *testing.T) {
				t.Parallel()
				test(start(t, secure, served))
			})
		}
	}
}

func runLoop(t *testing.T) *poller.Poller {
	loop, err := poller.New()
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	running.Go(func() {
		for {
			select {
			case <-loop.Readable():
				loop.Poll()
			case <-t.Context().Done():
				return
			}
		}
	})
	t.Cleanup(func() { running.Wait(); loop.Close() })
	return loop
}

func start(t *testing.T, secure bool, served way) *fixture {
	return startWith(t, secure, served, time.Minute)
}

func startWith(t *testing.T, secure bool, by way, idleTimeout time.Duration) *fixture {
	f := &fixture{T: t, secure: secure, release: make(chan struct{})}
	f.waiting, f.cancelled, f.closed = make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 100)
	f.Server = New(&http.Server{
		Handler: http.HandlerFunc(f.describe), IdleTimeout: idleTimeout, WriteTimeout: time.Minute, ErrorLog: log.New(io.Discard, "", 0),
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				f.closed <- struct{}{}
			}
		},
	}, func(*http.Request) bool { return by != byNetHTTP })
	if by == byLoop {
		one, other := runLoop(t), runLoop(t)
		f.Loop = func(present *poller.Poller) *poller.Poller {
			if present == one {
				f.moves.Add(1)
				return other
			}
			return one
		}
		f.IsQuick = func(r *http.Request) bool { return r.URL.RawQuery != "slow" }
	}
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
	t.Cleanup(func() { _ = f.Close(); <-served; f.serving.Wait() })
	return f
}

func (f *fixture) describe(w http.ResponseWriter, r *http.Request) {
	if _, own := w.(*response); own {
		f.own.Add(1)
	}
	conn, t := r.Context().Value(connKey{}).(*conn).ingress, task.Of(r.Context())
	if conn.Admit(conn.Address, func() bool { return true }); t.OnLoop() {
		f.onLoop.Add(1)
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
	case "/huge":
		body = make([]byte, hugeBytes)
	case "/decline":
		if t.Decline() {
			w.Header().Set("X-Declined", "yes")
		}
	case "/later":
		t.Block(func() {})
	case "/late-panic":
		t.Block(func() { panic(http.ErrAbortHandler) })
	case "/wait":
		t.Block(func() {
			f.waiting <- struct{}{}
			select {
			case <-f.release:
			case <-r.Context().Done():
				f.cancelled <- struct{}{}
			}
		})
	}
	t.Then(func() {
		_, local := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
		text := fmt.Sprint(r.Method, r.Host, r.URL, r.Header, r.TLS != nil, r.RemoteAddr != "", local, string(body), err)
		w.Header().Set("Content-Type", "text/plain")
		w.Header().Set("Content-Length", strconv.Itoa(len(text)))
		w.WriteHeader(http.StatusConflict)
		_, _ = io.WriteString(w, text)
	})
	if r.URL.Path == "/huge" {
		t.Then(func() { f.hugeEnded.Store(true) })
	}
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
		"declined":            post("/decline", "", "{}"),
		"later":               post("/later", "", "{}"),
		"late panic":          post("/late-panic", "", ""),
		"not quick":           post("/?slow", "", "{}"),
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
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachWay(t, func(ours *fixture) {
				// The next requests come right behind this one, and then only after its reply.
				for _, text := range []string{request, request + "^"} {
					got, want := ours.converse(text), start(ours.T, ours.secure, byNetHTTP).converse(text)
					if !slices.Equal(got, want) {
						ours.Errorf("the replies were\n%.300q\nand those of net/http\n%.300q", got, want)
					}
				}
				if ours.own.Load() == 0 {
					ours.Error("the connection was not taken over")
				}
			})
		})
	}
}

// converse returns the replies to a request, and to some usual ones that follow it. At ^ it waits for one.
func (f *fixture) converse(request string) (replies []string) {
	c := f.settled()
	for text := request + plain + plain + post("/last", "", ""); text != ""; {
		end := strings.IndexAny(text+"|", "|#^")
		c.send(text[:end])
		text = text[end:]
		if strings.HasPrefix(text, "^") {
			reply := c.reply()
			if replies = append(replies, reply); !strings.Contains(reply, "409 Conflictfalse") {
				break // The connection is ending.
			}
		}
		if text != "" {
			time.Sleep(map[byte]time.Duration{'|': time.Millisecond, '#': 3 * patience}[text[0]])
			text = text[1:]
		}
	}
	for reply := c.reply(); reply != ""; reply = c.reply() {
		replies = append(replies, reply)
	}
	f.await("the connection is said to be closed", f.closed)
	return replies
}

// settled returns a connection that has been taken over, and lent to the loop if there is one.
func (f *fixture) settled() caller {
	c, before := f.dial(), f.onLoop.Load()
	for i := 0; i < 2 || f.Loop != nil && f.onLoop.Load() == before; i++ {
		if c.send(plain); c.reply() == "" {
			f.Fatal("the connection has ended")
		}
	}
	return c
}

// busy returns such a connection with a call under way.
func (f *fixture) busy() caller {
	c := f.settled()
	before := f.own.Load()
	c.send(post("/wait", "", ""))
	f.await("the call has begun", f.waiting)
	if f.own.Load() == before {
		f.Fatal("the connection was not taken over")
	}
	return c
}

func TestACallIsCancelledWithItsConnection(t *testing.T) {
	eachWay(t, func(f *fixture) {
		_ = f.busy().Close()
		f.await("a hang-up cancels the call", f.cancelled)
		f.busy()
		_ = f.Close()
		f.await("closing cancels the call", f.cancelled)
	})
}

func TestShutdownClosesIdleConnectionsAndWaitsForCalls(t *testing.T) {
	eachWay(t, shutDown)
}

func shutDown(f *fixture) {
	t := f.T
	f.settled()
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

// No socket has room for a reply of hugeBytes.
const hugeBytes = 16 << 20

func TestACallerThatDoesNotReadHoldsUpNobodyAndItsCallLasts(t *testing.T) {
	for _, path := range []string{"/huge", "/huge?slow"} {
		f := start(t, path == "/huge", byLoop)
		deaf := f.settled()
		deaf.send(post(path, "", ""))
		_, _ = deaf.replies.Peek(1)
		if f.settled(); f.hugeEnded.Load() {
			t.Errorf("%s: the call has ended, and nobody is charged for its reply", path)
		}
		if reply := deaf.reply(); len(reply) < hugeBytes || !strings.HasSuffix(reply, "<nil>") {
			t.Errorf("%s: the reply has %d bytes", path, len(reply))
		}
		if deaf.send(plain); deaf.reply() == "" {
			t.Errorf("%s: the connection has ended", path)
		}
	}
}

func TestAnIdleConnectionLeavesTheLoopAndEnds(t *testing.T) {
	t.Parallel()
	f := startWith(t, false, byLoop, 2*time.Second)
	f.settled()
	f.await("the connection is closed", f.closed)
}

func TestAConnectionMovesBetweenLoops(t *testing.T) {
	f := start(t, true, byLoop)
	c := f.settled()
	for i := 0; f.moves.Load() < 3; i++ {
		body := fmt.Sprint("call ", i, ".")
		if c.send(post("/", "", body)); !strings.Contains(c.reply(), body) {
			t.Fatalf("%s was not answered", body)
		}
	}
	_ = c.Close()
	f.await("the connection is closed", f.closed)
}
