package main

import (
	"net/http"
	"strconv"
	"strings"
)

// A token grows with the shards that its visitor has written to, and a browser silently drops a cookie of over 4,096 bytes. So it travels in parts.
const cookieBytes = 3000

func cookieName(part int) string {
	if part == 0 {
		return "writes"
	}
	return "writes" + strconv.Itoa(part)
}

// readToken joins the parts. The last one is the first that is not full, so what is left of a longer token does no harm.
func readToken(r *http.Request) string {
	var token strings.Builder
	for part := 0; token.Len() == part*cookieBytes; part++ {
		if cookie, err := r.Cookie(cookieName(part)); err == nil {
			token.WriteString(cookie.Value)
		}
	}
	return token.String()
}

func writeToken(w http.ResponseWriter, token string) {
	for start := 0; start <= len(token); start += cookieBytes {
		value := token[start:min(start+cookieBytes, len(token))]
		http.SetCookie(w, &http.Cookie{Name: cookieName(start / cookieBytes), Value: value, Path: "/", HttpOnly: true})
	}
}
