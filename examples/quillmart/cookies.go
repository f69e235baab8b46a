package main

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
)

// A visitor's requests may overlap, and their replies come in any order. So no cookie is ever overwritten with another token:
// each token has a name of its own, and a reply deletes only those that its own token includes.
//
// A token grows with the shards that its visitor has written to, and a browser silently drops a cookie of over 4,096 bytes. So it travels in parts.
const (
	cookiePrefix = "writes-"
	cookieBytes  = 3000
)

func cookieName(token string, part int) string {
	sum := sha256.Sum256([]byte(token))
	return fmt.Sprintf("%s%x-%d", cookiePrefix, sum[:12], part)
}

// readTokens returns the tokens of which a request has every part.
func readTokens(r *http.Request) (tokens []string) {
	values := map[string]string{}
	for _, cookie := range r.Cookies() {
		values[cookie.Name] = cookie.Value
	}
	for name := range values {
		stem, first := strings.CutSuffix(name, "-0")
		if !first {
			continue
		}
		var token strings.Builder
		for part := 0; token.Len() == part*cookieBytes; part++ {
			token.WriteString(values[fmt.Sprint(stem, "-", part)])
		}
		if cookieName(token.String(), 0) == name {
			tokens = append(tokens, token.String())
		}
	}
	return tokens
}

// writeToken puts a token in the place of some that it includes.
func writeToken(w http.ResponseWriter, token string, included []string) {
	setParts(w, token, false)
	for _, old := range included {
		if old != token {
			setParts(w, old, true)
		}
	}
}

func setParts(w http.ResponseWriter, token string, deleted bool) {
	for start := 0; start < len(token); start += cookieBytes {
		cookie := &http.Cookie{Name: cookieName(token, start/cookieBytes), Path: "/", HttpOnly: true, MaxAge: -1}
		if !deleted {
			cookie.Value, cookie.MaxAge = token[start:min(start+cookieBytes, len(token))], 0
		}
		http.SetCookie(w, cookie)
	}
}
