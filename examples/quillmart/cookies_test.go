package main

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
)

// A browser keeps cookies by name, and is slow enough for any to expire. Like curl, it heeds an outright deletion only at the end of a reply.
type browser map[string]*http.Cookie

func (b browser) request(method, path string) *http.Request {
	r := httptest.NewRequest(method, path, nil)
	for _, cookie := range b {
		r.AddCookie(cookie)
	}
	return r
}

func (b browser) tokens() []string { return readTokens(b.request(http.MethodGet, "/")) }

func (b browser) receive(reply *httptest.ResponseRecorder) {
	cookies := reply.Result().Cookies()
	for i, cookie := range cookies {
		if cookie.MaxAge > 0 || cookie.MaxAge < 0 && i == len(cookies)-1 {
			delete(b, cookie.Name)
		} else if cookie.MaxAge == 0 && len(cookie.String()) <= 4096 {
			b[cookie.Name] = cookie
		}
	}
}

func TestATokenOfAnyLengthComesBackFromABrowser(t *testing.T) {
	b := browser{}
	for _, size := range []int{0, 40, cookieBytes, 7000, 2 * cookieBytes, 40, 40} {
		token, reply := strings.Repeat("abcdefg", size)[:size], httptest.NewRecorder()
		writeToken(reply, token, b.tokens())
		b.receive(reply)
		if got := strings.Join(b.tokens(), ","); got != token || len(b) != (size+cookieBytes-1)/cookieBytes {
			t.Errorf("a token of %d bytes comes back with %d, in %d cookies", size, len(got), len(b))
		}
	}
}

func TestRepliesThatCrossLoseNoWriteOfAVisitor(t *testing.T) {
	db := openShop(t)
	pages := shop{db}.handler()
	send := func(b browser, method string) *httptest.ResponseRecorder {
		reply := httptest.NewRecorder()
		if pages.ServeHTTP(reply, b.request(method, "/merchants/4/orders?total=1")); reply.Code != http.StatusOK {
			t.Fatal(reply.Code, reply.Body)
		}
		return reply
	}
	b, all := browser{}, db.Session()
	b.receive(send(b, http.MethodPost))
	var replies []*httptest.ResponseRecorder
	for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodPost, http.MethodPost} {
		replies = append(replies, send(b, method))
	}
	for _, reply := range slices.Backward(replies) {
		alone := browser{}
		alone.receive(reply)
		if err := all.Add(alone.tokens()[0]); err != nil {
			t.Fatal(err)
		}
		b.receive(reply)
	}
	b.receive(send(b, http.MethodGet))
	if got := b.tokens(); !slices.Equal(got, []string{all.Token()}) {
		t.Errorf("the browser has %v, and its writes make %s", got, all.Token())
	}
}
