package frontend

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

// manyHeaders are some 60 KB, and take about 1 MB once they are parsed.
func manyHeaders() string {
	var text strings.Builder
	for i := range 10_000 {
		fmt.Fprintf(&text, "%04x:\n", i)
	}
	return text.String()
}

func TestHTTPHeadersAreCountedWhileTheyAreKept(t *testing.T) {
	const start, first = "POST /v1/tables/t/put HTTP/1.1\r\nHost: localhost\r\n", "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"
	padding := manyHeaders()
	for name, c := range map[string]struct {
		text     string
		answered bool
	}{
		"after the answer":      {start + padding + "Content-Length: 0\r\n\r\n", true},
		"before their end":      {start + padding, false},
		"while the body stalls": {start + padding + "Content-Length: 9\r\n\r\n", false},
		"while the body of a call to DynamoDB stalls": {
			"POST / HTTP/1.1\r\nHost: localhost\r\nX-Amz-Target: x\r\n" + padding + "Content-Length: 9\r\n\r\n", false,
		},
	} {
		for who, known := range map[string]bool{"a stranger": false, "an account": true} {
			t.Run(name+" from "+who, func(t *testing.T) {
				s, addresses := listenAndServe(t)
				s.Attach(Backend{Host: &heldHost{}})
				attack(t, 1, func() {
					for range 150 {
						conn := dialRaw(t, addresses[1])
						replies := bufio.NewReader(conn)
						ask := func(text string, answered bool) {
							if _, err := io.WriteString(conn, text); err == nil && answered {
								if reply, err := http.ReadResponse(replies, nil); err == nil {
									_ = reply.Body.Close()
								}
							}
						}
						if known {
							ask(first, true)
						}
						ask(c.text, c.answered)
					}
					time.Sleep(300 * time.Millisecond)
				})
			})
		}
	}
}

func TestLargeHTTPHeadersAreServedAndGivenBack(t *testing.T) {
	s, addresses := listenAndServe(t)
	s.Attach(Backend{Host: &heldHost{}})
	conn := dialRaw(t, addresses[1])
	replies := bufio.NewReader(conn)
	// These are many times the account's share together.
	for i := range 200 {
		padding := strings.Repeat("x", (1-i%3/2)*60<<10)
		_, err := io.WriteString(conn, "POST /v1/tables/t/get HTTP/1.1\r\nHost: localhost\r\nCookie: "+padding+"\r\nContent-Length: 1\r\n\r\n{")
		must(t, err)
		reply, err := http.ReadResponse(replies, nil)
		must(t, err)
		if must(t, reply.Body.Close()); reply.StatusCode != http.StatusBadRequest {
			t.Fatalf("request %d got %s", i, reply.Status)
		}
	}
}
