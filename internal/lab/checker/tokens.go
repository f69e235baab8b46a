package checker

import "github.com/ledgerline/ledgerline/internal/meta/token"

// sameToken reports whether two tries of a write got one token. If the cluster's data format
// has risen to 4 between them, one of the two also names its table, and is otherwise the same.
func sameToken(a, b string) bool { return a == b || unnamed(a) == b || a == unnamed(b) }

func unnamed(text string) string {
	t, err := token.Parse(text)
	if err != nil {
		return text
	}
	t.Names = nil
	return t.String()
}
