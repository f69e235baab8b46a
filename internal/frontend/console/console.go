// Package console is the read-only page at /. It is plain files with no build
// step, and holds no data: its script asks the HTTP API, like any other client.
package console

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed static
var files embed.FS

// Handler serves the page and its files.
func Handler() http.Handler {
	static, _ := fs.Sub(files, "static") // It fails only for a malformed name.
	server := http.FileServerFS(static)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// The page shows records, so nothing foreign may run in it or frame it.
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'; form-action 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-cache")
		server.ServeHTTP(w, r)
	})
}
