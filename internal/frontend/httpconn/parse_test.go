package httpconn

import (
	"bufio"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/net/http/httpguts"
)

const signedHead = "POST /?a=%20 HTTP/1.1\r\nHost: n1:7101\r\namz-sdk-request: attempt=1; max=3\r\nConnection: keep-alive\r\n" +
	"Ledgerline-Token: a\r\nLedgerline-Token:\tb \r\nEmpty:\r\nContent-Length: 012\r\n\r\n"

// checkAgainstNetHTTP wants a head that is taken to mean what it does to net/http, and to pass its server's checks.
func checkAgainstNetHTTP(t *testing.T, text string) {
	got := parsePost(text)
	if got == nil {
		return
	}
	source := bufio.NewReader(strings.NewReader(text))
	want, err := http.ReadRequest(source)
	if err != nil || source.Buffered() > 0 || !httpguts.ValidHostHeader(want.Host) {
		t.Fatalf("%q is taken, and net/http says %v", text, err)
	}
	if want.Body = http.NoBody; !reflect.DeepEqual(got, want) {
		t.Fatalf("%q gives\n%+v\nand net/http\n%+v", text, got, want)
	}
}

func TestAHeadIsParsedAsByNetHTTPOrNotAtAll(t *testing.T) {
	if parsePost(signedHead) == nil {
		t.Fatal("a plain head is not taken")
	}
	pieces := []string{
		"", " ", "\t", "\r", "\n", "\r\n", ":", "\x00", "\x7f", "é", "+", "-", "/", "9", "%", "*",
		"Content-Length: 5\r\n", "content-length: 012\r\n", "Transfer-Encoding: chunked\r\n", "Host: b\r\n", " folded\r\n",
		"Connection: Close\r\n", "Connection: x, close\r\n", "Pragma: no-cache\r\n", "Trailer: a\r\n",
	}
	spoil := func(text string, at, drop int, piece string) string {
		return text[:at] + piece + text[min(at+drop, len(text)):]
	}
	for at := range signedHead {
		for _, piece := range pieces {
			checkAgainstNetHTTP(t, spoil(signedHead, at, 0, piece))
			checkAgainstNetHTTP(t, spoil(signedHead, at, 1, piece))
		}
	}
}

func FuzzParsePost(f *testing.F) {
	f.Add(signedHead)
	f.Fuzz(func(t *testing.T, text string) { checkAgainstNetHTTP(t, text) })
}
