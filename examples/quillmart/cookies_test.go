package main

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestATokenOfAnyLengthComesBackFromABrowser(t *testing.T) {
	jar := map[string]*http.Cookie{}
	for _, size := range []int{0, 40, cookieBytes, 7000, 2 * cookieBytes, 40} {
		token, reply := strings.Repeat("abcdefg", size)[:size], httptest.NewRecorder()
		writeToken(reply, token)
		for _, cookie := range reply.Result().Cookies() {
			if len(cookie.String()) <= 4096 {
				jar[cookie.Name] = cookie
			}
		}
		next := httptest.NewRequest(http.MethodGet, "/", nil)
		for _, cookie := range jar {
			next.AddCookie(cookie)
		}
		if got := readToken(next); got != token {
			t.Errorf("a token of %d bytes comes back with %d", size, len(got))
		}
	}
}
