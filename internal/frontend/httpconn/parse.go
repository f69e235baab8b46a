package httpconn

import (
	"net/http"
	"net/textproto"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// A signed request has a head of its own, which no cache can know, and net/http's parser takes as long over it as the
// shard does over the write. So this one takes only the plainest form of a POST, in which there is nothing to judge:
// whole lines, one Host, at most one length, and no header that changes how the body comes or how long the
// connection lasts. Anything else is left to net/http. A fuzz test holds the two to the same result.

// parsePost returns the request for a head that ends with its blank line, or nil if that is not of the plainest form.
func parsePost(text string) *http.Request {
	line, rest, _ := strings.Cut(text, "\r\n")
	target, isPost := strings.CutPrefix(line, "POST ")
	target, isCurrent := strings.CutSuffix(target, " HTTP/1.1")
	if !isPost || !isCurrent || !strings.HasPrefix(target, "/") || strings.Contains(target, " ") {
		return nil
	}
	address, err := url.ParseRequestURI(target)
	header := parseHeader(rest)
	if err != nil || header == nil || httpguts.HeaderValuesContainsToken(header["Connection"], "close") {
		return nil
	}
	r := &http.Request{
		Method: http.MethodPost, URL: address, RequestURI: target, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		Header: header, Body: http.NoBody,
	}
	hosts, lengths := header["Host"], header["Content-Length"]
	if len(hosts) != 1 || hosts[0] == "" || !httpguts.ValidHostHeader(hosts[0]) || len(lengths) > 1 {
		return nil
	}
	r.Host = hosts[0]
	delete(header, "Host")
	if len(lengths) == 1 {
		length, err := strconv.ParseUint(lengths[0], 10, 31)
		if err != nil {
			return nil
		}
		r.ContentLength = int64(length)
	}
	return r
}

func parseHeader(text string) http.Header {
	lines := strings.Count(text, "\n")
	header, values := make(http.Header, max(lines-1, 0)), make([]string, lines)
	for text != "\r\n" {
		line, rest, whole := strings.Cut(text, "\r\n")
		name, value, named := strings.Cut(line, ":")
		if !whole || !named || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return nil
		}
		switch name = textproto.CanonicalMIMEHeaderKey(name); name {
		case "Transfer-Encoding", "Trailer", "Expect", "Pragma":
			return nil
		}
		values[0] = textproto.TrimString(value)
		if earlier := header[name]; earlier != nil {
			header[name] = append(earlier, values[0])
		} else {
			header[name] = values[:1:1]
		}
		text, values = rest, values[1:]
	}
	return header
}
