package main

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
)

// A visitor's requests may overlap, and their replies come in any order. So no cookie is ever overwritten with another token:
// each token has a name of its own, and a reply deletes only those that its own token includes.
//
// A token grows with the shards that its visitor has written to, and a browser silently drops a cookie of over 4,096 bytes. So it travels in parts.
const cookieBytes = 3000

func cookieName(token string, part int) string {
	sum := sha256.Sum256([]byte(token))
	return fmt.Sprintf("w%s-%d", base64.RawURLEncoding.EncodeToString(sum[:6]), part)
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

// writeToken puts a token in the place of some that it includes. curl's jar heeds only a deletion
// that ends a reply, so the other parts are emptied, and expire in a second. Their names are short for that reason.
func writeToken(w http.ResponseWriter, token string, included []string) {
	cookies := partsOf(token)
	for _, old := range included {
		if old != token {
			for _, part := range partsOf(old) {
				part.Value, part.MaxAge = "", 1
				cookies = append(cookies, part)
			}
		}
	}
	for i, cookie := range cookies {
		if cookie.Value == "" && i == len(cookies)-1 {
			cookie.MaxAge = -1
		}
		http.SetCookie(w, cookie)
	}
}

func partsOf(token string) (parts []*http.Cookie) {
	for start := 0; start < len(token); start += cookieBytes {
		value := token[start:min(start+cookieBytes, len(token))]
		parts = append(parts, &http.Cookie{Name: cookieName(token, len(parts)), Value: value, Path: "/", HttpOnly: true})
	}
	return parts
}
