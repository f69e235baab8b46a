package httpapi

import (
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/ledgerline/ledgerline/api"
)

// Guard keeps web pages from other origins away from a handler. On loopback a
// node asks for no credentials, so any page that its user opens could drive it:
//
//   - by sending to it directly. Browsers then name the page's origin.
//   - by pointing its own host name at 127.0.0.1 (DNS rebinding). The origin
//     then matches, but the Host header is not a name of this machine.
//
// Besides addresses and localhost, only the given host names are served on loopback.
func Guard(next http.Handler, hosts ...string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case fromOtherOrigin(r):
			Refuse(w, api.Errorf(api.Error_FORBIDDEN, "requests from web pages of other origins are refused"))
		case onLoopback(r) && !ownHost(r.Host, hosts):
			Refuse(w, api.Errorf(api.Error_FORBIDDEN, "the Host header does not name this machine: use localhost or its address"))
		default:
			next.ServeHTTP(w, r)
		}
	})
}

func fromOtherOrigin(r *http.Request) bool {
	if origin := r.Header.Get("Origin"); origin != "" {
		u, err := url.Parse(origin)
		return err != nil || u.Host == "" || !strings.EqualFold(u.Host, r.Host)
	}
	// Following a link to the console is harmless: the other page sees nothing.
	link := r.Method == http.MethodGet && r.Header.Get("Sec-Fetch-Dest") == "document"
	site := r.Header.Get("Sec-Fetch-Site")
	return (site == "cross-site" || site == "same-site") && !link
}

func onLoopback(r *http.Request) bool {
	local, ok := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	return ok && local.IP.IsLoopback()
}

func ownHost(hostport string, hosts []string) bool {
	host := strings.ToLower((&url.URL{Host: hostport}).Hostname())
	if _, err := netip.ParseAddr(host); err == nil {
		return true
	}
	return host == "" || host == "localhost" || slices.ContainsFunc(hosts, func(h string) bool { return strings.EqualFold(h, host) })
}
